# W2400, H2401, W2521: watches that were begun in a pause or an outage

> **Current.** Fixed. What is left has no fix.

**Found by** an independent, model-run test of the fixes to gateways, and confirmed by one of clients.

| How it showed | Cause | Fix |
|---|---|---|
| W2400: after the gateway was paused, a Python watch got another's events | Both requests were read together, and [the guard](bug-w2222-python-watch-gets-anothers-events.md) went by the time between them | It goes by whether another creation waits. The library never asks for two at once |
| H2525: a cancellation during another watch's slow creation ended all of a Python client's | That guard counted any request | The same |
| H2401: a watch that was begun in an outage was cancelled for good | It was refused so that it could not hold up the others of its stream | That is done only while some shard serves. Node was at first let off, as it resumes its earlier watches first, but its later ones then stayed silent (H2723). "No leader" takes most servers to be out of reach too |
| W2521: Node's `create()` resolved for a watch that was denied, which then heard nothing | It was created and then cancelled, and the library swallows that error | It is refused, and the stream ends, so that the library's queue begins again |

**Cost.** A Python program that sends several creations at once by its own code must choose their IDs. Node's other watches connect again when one is denied.

**No fix.** While other shards serve, a client hears a cancellation. A gateway has two other answers, and both are worse.
If it waits, or breaks the stream, the library tries that creation before it resumes any other watch, so those fall silent (H2096), and the gateway cannot see that they exist.
If it says "created", it must name a revision without the stopped shard's clock: a low one gives changes from before the watch, and a high one can skip some (W2090).

Nor can a Python program that sends creations without waiting (H2721) be told from the library after a stalled link. The error now says to choose IDs, as does the changelog.

A Python watch that is denied hears "compacted" with the first revision that it has not been given. To watch from that, as on etcd, skips nothing (`TestADeniedPythonWatchGoesOnWithNoChangeSkippedOrRepeated`).
A program that adds one without listing can skip a change, as it would on etcd. To name a lower revision would repeat a change for all others.

**Tests.** `TestPythonIsNotToldLateThatAWatchIsCreated`, `TestAWatchThatIsBegunWhileNoShardServesIsNotCancelled`, `TestAWatchThatCannotBeginEndsNoOther`, `TestEachLibraryHearsThatAWatchIsDenied`.
