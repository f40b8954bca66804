# An overload ended leases whose holders kept renewing

> **Current.**

Found by an independent, model-run test: `overload-ends-renewed-leases`.

**How it showed.** One program held 1,000 leases of 10 s, while another kept 15,000 puts under way at its gateway. Eight leases in ten ended, and their keys were deleted.

**Cause.** Renewals waited and were shed like any write, and the countdown went on for as long as the watch was heard.

**The rule.** A lease runs down only while the store would have taken a renewal. These are all the ways in which it would not:

| Obstacle | Mend |
|---|---|
| The client or the shard is overloaded | A renewal is `session.Urgent`: it is never shed, needs no room in a window, and leaves first. A gateway has at most 512 under way, so that a flood of them cannot starve other calls |
| The access log is full, or the disk of kept receipts hangs | Renewals need neither. Their receipts are no longer kept |
| Too few councillors answer | None was needed: the watch stops too, and so the count. We added a check, saw its test pass without it, and took it out |
| The quota is used up | [Renewals use none](bug-renewals-use-up-the-quota.md) |
| The gateway is cut off | [Its stream ends](bug-renewals-stay-on-a-cut-off-gateway.md) |
| The term is locked | [Nothing that needs another shard locks it](bug-stopped-shard-ends-a-lease-elsewhere.md) |
| Anything else | A gateway never ends a lease while it has a renewal in hand, and counts the whole term again after one that fails |

The last row alone would not do, since the firm's other gateways see only the renewals that succeed.
An ending that is refused for load is now tried again within a second. It used to give a dead holder up to 15 s more each time.

**Cost.** `missing` no longer lists lost renewals.

**Tests.** `TestUrgentCallsAreServedWhileOthersAreRefused`, `TestRenewalsNeedNoDiskOfTheGateways`, `TestALeaseStandsStillWhileItsGatewayLacksTheCouncillors`, `TestALeaseRunsDownOnlyFromItsHoldersLastTry`.

Beside this, an error of no known kind in a call of several steps was reported as "no effect". It now leaves a write in doubt: `TestAnErrorOfNoKnownKindLeavesAWriteInDoubt`.
