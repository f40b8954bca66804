# H3364: a firm's own retries use up its intake

> **Current.** Open. The fix of [H3102](bug-h3102-denied-puts-fill-the-ledger.md) caused it, so 13fd760d does not have it.

**Found by** an independent, model-run test of that fix.

**How it shows.** Under a quota of 16 MiB, 16 callers make transactions that compare one key's value, write that key, and put 100 kB. After some 60, the rest are refused or end as unknown, though the callers have sent at most 14 MiB. With one caller, or no quota, all are made.

**Cause.** Each time a rival wins, [the others try again](../internal/comparing/judge.go) with all their values. The ledger keeps every try, so [the intake](../internal/member/intake.go) counts every one.

**Fix.** None was tried. These were weighed:

| Option | Why not |
|---|---|
| Do not count a retry or a failed condition | It stores as much, so H3102 would be back |
| More slack | The bytes grow with the square of the rivals, so that only moves the limit |
| Have a client's rivals for a compared key take turns | It is the mend to try, but a queue there touches deadlines and repeats, and needs testing under faults |

**Test.** `TestRivalComparesWithinTheQuotaAreNotShed` is marked. `TestRivalComparesAreAllMadeWithoutAQuota` is its control.
