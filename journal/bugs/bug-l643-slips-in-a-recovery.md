# L643: slips in a recovery lost more than the disaster had

> **Current.** Fixed in the commands. The council takes whatever a quorum has signed, but [members that still work void it](bug-l197-an-abandoned-recover.md).

| Slip | What followed | Now |
|---|---|---|
| A mistyped shard in a `recover` that names a base. Most shards are in the same epoch | Nothing checked that the shard had stopped | `propose`, `approve` and `publish` refuse it if the shard serves |
| A server that was called gone returns while the firms sign | It was evicted, and its writes given up | They refuse any base but that of the best disk |
| A firm sends last night's `backup.json`, and adopts its live disk | Its copies were frozen, and it was told only afterwards | `adopt` changes nothing, unless given `--accept-frozen` |
| The proposer of a successor has a clock that is far ahead | Nothing bounded it, and a shard's clock never goes back | `adopt` refuses a time over a minute ahead |

A rogue could hold a `recover` back by a false account of its disk, so `--gone` passes over a server.

**Tests.** `TestARecoverThatLosesMoreThanItMustIsHeldBack` and `TestSlipsInASuccessionLoseNothing`.
