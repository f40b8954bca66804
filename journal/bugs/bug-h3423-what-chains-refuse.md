# H3423, W3424: before rules 4, a chain of memos refuses good calls

> **Current.** It ended when [service under earlier rules did](../deleting-old-service.md).

**Found by** an independent, model-run test of clients and connectors.

**How they show.** A transaction with an idempotency key compares the values of 100 keys of 400 bytes, and gets 400 (H3423).
Two that compare one key's value and write different records cannot share an idempotency key: the second gets 422 (W3424). Both refusals are true.

**Cause.** Each try of [a chain](../../internal/session/comparing/memos.go) names the compared keys twice, and the first files its memo at the lowest of them.

**Why they stay.** Until the switch a firm may run gateways of 13fd760d, and a repeat may reach one. So a chain's tries must be that program's.
If a new gateway sent a shorter try, an old one would call the repeat of an applied transaction invalid. If it filed the first memo elsewhere, an old one would apply the repeat again, as in [L2500](bug-l2500-repeats-across-the-switch.md). Each is worse than the refusal.

**Tests.** `TestAnIdempotencyKeyTakesNoRoomFromComparesUnderEarlierRules` and `TestAKeyThatIsOnlyComparedKeepsNoMemoUnderEarlierRules` are marked.
