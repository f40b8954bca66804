# H3364: a firm's own retries use up its intake

> **Current.** Fixed. The fix of [H3102](bug-h3102-denied-puts-fill-the-ledger.md) caused it, so 13fd760d does not have it.

**Found by** an independent, model-run test of that fix.

**How it shows.** Under a quota of 16 MiB, 16 callers make transactions that compare one key's value, write that key, and put 100 kB. After some 60, the rest are refused or end as unknown, though the callers have sent at most 14 MiB. With one caller, or no quota, all are made.

**Cause.** Each time a rival wins, [the others try again](../../internal/session/comparing/judge.go) with all their values. The ledger keeps every try, so [the intake](../../internal/server/member/intake.go) counts every one.

**Fix.** Under a quota, a try with values [stands back](../../internal/session/comparing/rivals.go) while another of its client may write a key that it compares. It then reads again, which carries no values.
It waits for a quarter of its time at most, and never twice for the same revisions, so a rival that has stalled keeps nobody out. The script now makes 150 of 150, in 3.7 s.

| Also weighed | Why not |
|---|---|
| Do not count a retry or a failed condition | It stores as much, so H3102 would be back |
| More slack | The bytes grow with the square of the rivals, so that only moves the limit |
| A queue for each compared key | A thousand callers that race for one claim would learn one by one that they had lost |

**Cost.** Under a quota, a further round trip for each rival that wins. Gateways know nothing of each other's tries, so one that loses to another gateway's write still counts, as any failed condition does.
Rivals still go one at a time. A draft of the second test had 60 at once across two shards, and in one seed of 20 seven ran out of time. With no quota, where none stands back, about 55 did in each of four seeds.

**Tests.** `TestRivalComparesWithinTheQuotaAreNotShed`, `TestRivalComparesOfTwoFirmsAreNotShed`, `TestAStalledRivalKeepsNoCompareOut`.
