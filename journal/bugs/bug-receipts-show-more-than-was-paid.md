# Genuine receipts show more than was paid

> **Current.**

An independent, model-run test found it, by the script `receipts-show-more-than-was-paid`.

**How it shows.** A rogue payer's transaction puts two records of 100, and credits 100. Each record has a genuine receipt, which shows that credit.

**Cause.** A batch's receipt shows one record and the payee's whole credit, and nothing ties them.

**What was done.** The verdict now says that it does not prove what a record claims, and that each add counts once. That is no mend for a program that reads only the status.

**Why it is open.** Each of the two files has just the form of an honest receipt of a batch, and those must stay valid. So no verifier can refuse one by itself.
A record could name its slice of the credit, but a rogue could name one slice twice. Showing all of the payee's records would settle it, at the price of a new form of receipt that shows other payments. That was not built.

**Tests.** `TestAPaymentsReceiptShowsNoOther` has the verdict's words, and `TestReceiptsShowNoMoreThanWasCredited` is expected to fail.
