# A2070: a genuine receipt for a write that never applied

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A client sent two puts with one session and number, whose digests shared their first eight bytes. Three honest servers signed for the second, "PAID 1000000", the result of the first.
Both verifiers and `audit` accepted that, and the key still held "UNPAID". A second such pair, which the tests use, took 4.9 billion hashes: five minutes on four cores.

**Cause.** A session kept eight bytes of each write's digest, as a guard against chance. But the client chooses both writes, and shows the receipt to others.

**Fix.**

- Under rules 4 a decision keeps the whole digest, and the result says so. A receipt names no version of the charter, so nothing else could tell a verifier which rules gave it.
- The results of rules 1 to 3 cannot change. There, a member holds each recalled result against the key's version at the time of the decision. A leader does not order a write that fails this.
  If a rogue does, the followers vouch for the entry without results, so there is no receipt.
- Both verifiers say that an older receipt of a write may have another's result. `audit` settles it from the key's history, by the members' own function.

**Not chosen.** Members could remember whole digests in memory. But sessions last for ever, so an attacker would only wait for a restart, and refusing all that is forgotten would fail honest repeats.

**Costs.**

- Under rules 4, a decision takes 24 more bytes and a result one more. A write that is decided before the switch, and sent again after it, ends as unknown.
- Under older rules, a leader looks up each write's decision before it orders it. A repeat waits while it lacks the version of that time.
  A stand-in cannot tell a twin, so it forwards one, and complains of the leader that leaves it unanswered.
- Under older rules a twin can still be told "denied" or "reused" in the other's place. That says nothing of the key, and the twin never applies.
- `--value` with an older receipt no longer says that the value was put.

**Other short hashes.** The 16 bytes of an idempotency key's body are the client's word, and the verifiers already take no value from a repeat. A transaction's id is whole.

**Tests.** `TestAWriteGetsNoReceiptForItsTwinsResult`, `TestFollowersVouchForNoResultsOfATwin`, `TestAWriteThatIsSentAgainGetsItsResultThoughItsKeyHasChanged`,
`TestAnAuditFindsThatAReceiptHasAnotherWritesResult`, and the vectors `receipt-twin`, `receipt-bound` and `receipt-bound-twin`.
