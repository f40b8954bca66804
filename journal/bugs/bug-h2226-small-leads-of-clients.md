# H2226: four small breaches at a gateway

> **Current.** Fixed, or refuted.

**Found by** an independent, model-run test of clients and connectors.

| How it showed | Cause | State |
|---|---|---|
| Gets whose replies found no room were told that they "were carried out" | The server did not know a read | Fixed: they are refused (`TestAReadWhoseReplyHasNoRoomIsRefused`) |
| After a compared value, the receipt of an `else` says that the comparisons held | The second try always has the chosen actions under `then` | Fixed: a try ends with a comparison that names the caller's branch, unless it has no room (`TestAReceiptShowsTheBranchThatAValueChose`) |
| Comparing the values of 40 keys of 1 KB gets 400 | That try names each key twice | Fixed: a try with no room reads nothing, and the keys are read again if they have changed (`TestTheValuesOfManyLongKeysAreCompared`). Before rules 4, one with an idempotency key is still refused, since an older gateway could not follow its repeat |
| `etcdctl lease keep-alive` exits with 0 | The command takes any end for an expired lease | Refuted: on etcd it also exits with 0 for a lease that does not exist. `lease grant` and `keep-alive --once` fail at once |
