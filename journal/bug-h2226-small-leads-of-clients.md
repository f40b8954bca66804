# H2226: four small breaches at a gateway

> **Current.** Partly open.

**Found by** an independent, model-run test of clients and connectors.

| How it showed | Cause | State |
|---|---|---|
| Gets whose replies found no room were told that they "were carried out" | The server did not know a read | Fixed: they are refused (`TestAReadWhoseReplyHasNoRoomIsRefused`) |
| After a compared value, the receipt of an `else` says that the comparisons held | The second try always has the chosen actions under `then` | Fixed: a try ends with a comparison that names the caller's branch, unless it has no room (`TestAReceiptShowsTheBranchThatAValueChose`) |
| Comparing the values of 40 keys of 1 KB gets 400 | That try names each key twice | Open, with no test |
| `etcdctl lease keep-alive` exits with 0 | Not traced. The library probably drops the stream's error | Open, with no test |
