# H2724: a history from an older link of another key was refused

> **Current.** Fixed.

**Found by** an independent, model-run test of clients.

**How it showed.** 27 of 108 such links got 503, "yet to fetch its old versions", in place of 404.

**Cause.** [H2590's fix](bug-h2590-a-link-of-another-key.md) compared only revisions. An older link can still name an entry that this key's shard has not reached.

**Fix.** Indexes rise along a key's history too. So a link with a higher one than the key's newest is not kept.

**Cost.** None.

**Test.** `TestAnOlderLinkOfAnotherKeyIsNotKept`.
