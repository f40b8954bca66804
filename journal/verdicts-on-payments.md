# What became of the known limits and leads on payments

> **Current.**

These were known at ead48d02, or were leads of an independent, model-run test of payments. A verdict that names no test or journal file is from reading.

## Wrong answers

|What was said|Verdict|
|---|---|
|A restore loses a payment's record, and the repeat pays again|[Mended](bugs/bug-restore-makes-a-repeat-pay-twice.md) under rules 6|
|Two transactions under one idempotency key both apply, if their lowest keys differ|[Mended](what-stops-a-repeat.md) under rules 6, if both may write some key. Otherwise they have nothing in common, and two plain puts of different keys are allowed the same|
|A paid repeat is denied once its rights or its consent have lapsed|Mended: [batches](bugs/bug-paid-batch-repeat-is-denied.md), [consents](bugs/bug-paid-consent-repeat-is-denied.md)|
|A spent consent gets 409 once the funds are gone|Mended under rules 6, with the last|
|An unbalanced branch that a compared value does not take gets 200|Mended. `TestTheBooksBindABranchThatAComparedValueDoesNotTake`|
|An export that is `NOT WHOLE` has the status of a genuine one|Mended. It exits with 2|
|A leap of the time frees a quota|[Mended](bugs/bug-time-leap-frees-a-quota.md) under rules 6|
|A caller's own comparison reads as the gateway's label|[Mended](bugs/bug-comparison-is-taken-for-a-label.md)|
|A revoked gateway's issue is "denied", even with an idempotency key|Mended earlier. A failure to open the sum of issues no longer ends the transaction, which then gets its own answer|
|`--books` judges an old revision by the charter of the export's day|True. An amendment has no revision, so nothing in an export says which one held then. The verdict now names the amendment that it went by|
|In a batch, a refused payment lets later ones take the funds|Refuted as a wrong answer. A refused payment was never judged, and each outcome is true. To hold the rest back would let one stopped payee [stop the batch](bugs/bug-one-stopped-payee-stops-a-batch.md)|
|An add takes a key off its lease|True, as a put with no lease does in etcd. No shard knows of leases, so an add cannot keep one. The manual now says so|
|A spent consent holds up the expiry of idempotency records, for up to a day|True, and left. They then stop repeats for longer, which costs only room. To date the consent's record earlier would make "it pays once" depend on how far a shard's clock may lag its age|
|A write applies twice if a proxy holds it for a day|No fix. A shard must forget at some time, and after that the request has the very bytes of a new one. A record guards for as long as it exists|
|A write with no idempotency key applies twice if a proxy or a library repeats it|No fix. The repeat has the very bytes of a second write that is meant. The supplied nginx and package `failover` add keys. A write with a lease or a range still cannot have one|
|gRPC says `Unavailable` of a write that applied|[No fix](bugs/bug-w2088-unavailable-but-applied.md). The caller's library makes that code when its connection breaks|
|A repeat is "unknown" if a value that it got has expired or was lost (H621)|Open, with [a failed attempt](bugs/bug-h621-repeat-without-its-record.md). The answer is true, and gives the branch and the revision. A value that a restore has lost is on no disk, and a hidden one may not be shown|
|Records claim more than their shared credit|[Open](bugs/bug-receipts-show-more-than-was-paid.md). No verifier can mend it for the receipts that exist|
|A jump of the time ends a consent|[Open](bugs/bug-jump-ends-a-consent.md). Going by age would be unsafe|

## Leaks, and a dishonest gateway

|What was said|Verdict|
|---|---|
|Overflow shows a hidden balance|[Mended](bugs/bug-balance-found-by-overflow.md) for callers under rules 6. No bound can hide a balance that is near the limit|
|A leased value has only 24 random bits of salt|Open, and not tried. The salt has 16 bytes, and the lease's mark and ID take 13. A shorter mark would make some of the salts that are stored already name leases, and a longer salt is a new form of value|
|A consented transaction's salts follow from its text|Open, and not tried. All signers must reach the same digests, and each sees only the text. A shared secret would be one more part of that text, which a random reference in a value already is|
|A guessable idempotency key lets a value be guessed|No fix without a secret that a firm's gateways share, and they have none. A digest that is the same at each of them can rest only on what the caller sends|
|A dishonest gateway can take the wrong branch of a comparison of a value|No fix is needed for safety. It must have the rights for both branches, so it could send either with no comparison. Its verdict says "by its client's word". Where others lend their rights, such a comparison is refused|
