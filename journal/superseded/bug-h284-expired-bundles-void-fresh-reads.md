# H284: a bundle of receipts that expires can void a fresh read

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what is left of [W177](bug-w173-reads-that-show-no-value.md), whose fix mends most of it. No answer is wrong.

**How it showed.** Found by a tester of the clients' fixes, on real processes. A replica was down for longer than `grace`, and its seat had not moved, so a bundle expired every few seconds.
Callers that took 5 s from a read to a conditional write were refused 12 times in 16. With the defaults it takes a seat that cannot move for a day.

**Cause.** The fix of W175. A bundle is given up unread, so the client made all the revisions of its shards reusable, up to the newest, and voided all their readings.

**What is fixed.** A bundle casts no doubt on later revisions or readings. The tester's case was run with 20 readers, so that 12 bundles expired in each run. Before W177's fix, in two runs, 77 of 1,188 swaps were refused and 13 ended as unknown.
After it all 915 passed, in one. With four readers, a busy machine let too few bundles expire to show the bug. Test: `TestExpiredBundleCastsNoDoubtOnLaterRevisions`.

**What is open.** A read gives a reading only if its revision is reusable by then. So a fresh read of an old revision counts for nothing when a bundle first makes that reusable.
By the code, neither does a read that repeats one from before the bundle, since a reading keeps its first number. The caller is refused, and must read again.
Test: `TestFreshReadOfAnOldRevisionOutlastsAnExpiredBundle`, which is expected to fail. One run on real processes, with old keys, did not show it.

**Why.** The client would have to note a reading for every read, in case its revision becomes reusable. That was not tried.
