# K6: a get gave a balance that the account never had

> **Partly superseded** by [gets-take-no-locks.md](../gets-take-no-locks.md): such a get no longer takes a lock.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it showed.** An account held 1000, paid 100, which was seen at the payee, and was then paid 7. A get gave 1007.

**Cause.** A get of a key that is never free took a settled version. Versions are in order of revision, and two payments that share an account can get revisions against the order of time.

**Fix.** A client takes no result that has met a pending transaction. If the key is still busy once those that it first met have ended, it reads by a transaction (`session/busykeys.go`).
The heads of a history are read again after such a lock. `reference.Freshness` is gone, and so is the excuse for such gets in the check from outside.
No lock depends on the mark that W1220 falsifies, so this also mends that under rules 1 and 2.

We looked for a way with no lock. A get must have every payment that was pending when it began, and so every revision up to their highest. Payments that begin later can fall below that in any order, so no choice of revision is safe.

**Cost.** Such a get has a transaction's receipt, and holds up the account's adds for one entry. So a client's gets of one key share a lock, it rests four times as long as the last took, and it asks for none behind a payment that has stalled.
96 payers on four accounts, with 10 ms between firms, made 633 and 792 payments a second alone, and 652 and 617 beside eight pollers. 13fd760d made 505 and 719, and 428 and 763. On those three crowded cores the cost is within the noise.

**Tests.** `TestAGetShowsNoPaymentWithoutOneThatWasSeenBeforeItBegan`, and for W1220 `TestAGetIsNotStaleUnderTheFirstRules`.
