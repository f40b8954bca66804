# H256: true reads that a waived server had signed are given up

> **Current.** Open. No write is lost, and no answer is wrong. It is a price of [W29](bug-w29-stale-read-is-confirmed.md), and was set apart by the developer of [H255](bug-h255-dead-signers-reads-wait-for-a-round.md).

**How it shows.** A server signs a read, and a waiver replaces it before the third replica has confirmed that read to its client. If another client has changed the key since, the read is given up.

**Cause.** A waiver does not say how far its server had come, so the client cannot tell the read from one that was given after it.

**What would not be safe.** A later result that the third replica has signed under the old roster. That one signs even while it may have forgotten a move.

**What is left to try.** A holder that is in no doubt could note how far it has verified each peer when it learns of a waiver, and confirm up to there under the old roster. The client would have to wait for that verdict before it gives a read up. This was not built.

**Test.** `TestReadThatADeadServerSignedIsConfirmedAfterItsWaiver`, which is expected to fail.
