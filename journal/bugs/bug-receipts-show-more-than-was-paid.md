# Genuine receipts show more than was paid

> **Current.**

An independent, model-run test found it, by the script `receipts-show-more-than-was-paid`.

**How it shows.** A rogue payer's transaction puts two records of 100, and credits 100. Each record has a genuine receipt, which shows that credit.

**Cause.** A batch's receipt shows one record and the payee's whole credit, and nothing ties them.

**What was done.** The verdict now says that it does not prove what a record claims, and that each add counts once. That is no mend for a program that reads only the status.

**Why it is open.** Each of the two files has just the form of an honest receipt of a batch, and those must stay valid. So no verifier can refuse one by itself.
An honest batch can have one record of 100 and a credit of 100, beside payments to others. Its receipt differs from the rogue's only in hashes of what it must hide. So these were weighed, and none was built:

|Option|Why not|
|---|---|
|A record names its slice of the credit|A rogue could name one slice twice|
|A receipt shows all of the payee's records|It would show other payments, against the promise on batches|
|Only the record directly before the credit counts|The other payments of an honest batch would have no receipt|
|Each payment has a credit of its own|A branch writes a key once, so payments to one payee could no longer share a transaction|
|Under new rules, each put names its payee and share, and shards check the sum|This would work for new payments. It changes actions, and so versions, exports and both verifiers, which would also have to read the record's JSON|

Even the last leaves a simpler lie. A payer can put a record that says "100" with no credit at all, and a get of it has a genuine receipt. That is the receipt which an honest repeat gets too.
So a receipt proves who wrote a value and which adds happened, and never that the value is true. A payee must count the adds, each transaction's once.

**Tests.** `TestAPaymentsReceiptShowsNoOther` has the verdict's words, and `TestReceiptsShowNoMoreThanWasCredited` is expected to fail.
