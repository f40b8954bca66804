# W18: "imported already", after a fork had undone part of the import

> **Current.** A bookmark counts for nothing once another server is proven guilty.

**How it showed.** With a record gone and a proof against a server, the import said that it had been done already, and wrote nothing. The test stands in for the fork by a delete and the gateway's list of evidence.

**Cause.** A fork can undo any write that is not confirmed, in another shard than the bookmark's. Only a waiver or a restore voided the bookmark.

**Fix.** The bookmark counts the proofs that the gateway held when the import began. Any kind counts, as only one is kept against each server. An import during which one comes fails, and says so.

**Test.** `TestABookmarkSaysNothingAfterAProof`.

**Cost.** After any proof, a series of imports starts again from its full export.
