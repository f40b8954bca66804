# C28: an answer was written to while it was being encoded

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** The race detector reported it twice in the runs of [H99](bug-h99-blamed-for-its-own-disk.md). The value that was written was the one already there, so we know of no wrong frame.

**The cause.** An answer that is asked for again waits for the next batch. If it left the server's memory of recent answers meanwhile, it was taken for a new one, and given its challenge's name again.

**The fix.** That is written only once (`internal/server/defence.go`).

**Test.** `TestAnswerThatIsGivenAgainIsNotWrittenTo`, under the race detector.

**The cost.** None.

**Attacked since.** Thirty challenges were repeated by every client, so that answers kept leaving that memory while they were encoded. The race detector found nothing. That test is not kept.
