# W173 to W177: ways round the guard of revisions that repeat

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. All were gaps in the fix of [W160](bug-w160-revision-from-before-a-waiver.md) and [W161](bug-w161-revision-from-another-branch.md).
> Found by two testers of the clients: W175 by reading, and the others on real processes.

In each, a conditional write replaced a value that its caller had never seen, through the very gateway that had shown the old one.

**W173: a read that showed no value counted as a new read.** `ledgerwatch missing`, which is the step after a waiver, was enough. So were the list of discarded writes, a `HEAD`, a `GET` that ended in 412,
a Range for keys or a count, and the gateway's own read for a Txn. Every get counted unless it was marked. Now no get of the gateway counts until it is answering with the value, and a history never does.
An import that is refused reads the value, and decides again. Tests: `TestOnlyAnAnswerWithTheValueIsANewRead`, `TestReadFromBeforeAWaiverCountsForNothingAfterIt`, `TestImportReadsAValueAgainIfItMust`.

**W174: only a Txn's first comparison of the mod revision for equality was guarded.** Now every comparison of a mod revision, a version or a create revision with a number other than 0 is, and so are
a Txn with no write and a read with `If-Match`. Each is refused if the key's present revision (for a create revision, that one) may have been given out twice, and its value has not been shown since.
A Txn that compares the value needs no such read. Test: the first above.

**W175: results that were given up on the shelf made no revision reusable.** A bundle is given up unread, so now all the revisions that its shards had reached become reusable. Test: `TestRevisionsInABundleThatIsGivenUpMustBeReadAgain`.

**W176: a proof hid a waiver that came before the next result.** The confirmed revisions then stayed unguarded. The client now notes at which waiver it excused a point. Test: `TestAProofHidesNoLaterWaiver`.

**Cost.** None before a waiver, a proof or a result that is given up. After that more conditions need a read of the value first, and an import makes four more calls for each such key that it replaces.

**Not guarded.** A version is no revision: it can repeat on a key whose revision has not, and so can the truth of a range of revisions ([W185](bug-w185-version-that-repeats.md)). A condition that a key is still absent replaces no value.
A read by any caller counts, an import's too ([W171](bug-w170-revisions-that-repeat.md)).

**Attacked** by the tester who found W174, on real processes. The cases of W173, W174 and W176 now end in a refusal, and a read of the value lets the next write pass. A full import and its sequel, into a restored union, left all 200 keys right.

**W177: W175's fix refused fresh reads.** Found by that tester. Each bundle that expired voided even the newest reads of its shards. With a replica down for longer than `grace`, and its seat not moved, that happened every few seconds under load.
In two runs, callers that took 2 s from read to write were refused 14 times in 40, and those that took 5 s, 12 times in 16. Six writes that were under way ended as unknown. Before that fix the same run had no refusal.
A bundle now notes how far its shards and the readings had got when it was written, and casts doubt on nothing later. The same run on real processes then had no refusal. A bundle from an earlier run still widens the span to the newest revision. Test: `TestBundleThatIsGivenUpVoidsOnlyReadsFromBeforeIt`.
