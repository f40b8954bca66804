# H2590: a history from another key's link was refused, and not denied

> **Current.**

**Found by** `TestHTTP`, which failed once in CI. W2042's fix caused it.

**How it showed.** A page of a key that was never written, from a link of another key, got 503 "yet to fetch its old versions" in place of 404.

**Cause.** A member says that it is whole only if it has run the entry that the link names. That link was of another shard, so the answer depended on which of the two ledgers was longer.

**Fix.** The client has just read the key's newest link with a receipt. A link that is newer than that is not the key's, and no member is asked.
An older link with a higher index was [H2724](bug-h2724-an-older-link-of-another-key.md).

**Test.** `TestALinkThatIsNewerThanItsKeyIsNotKept`.
