# W51: a read that was on no stream could be looked up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client has only those reads looked up that the witness has compared with its stream.

**How it showed.** In an attack on [H103](bug-h103-streams-that-a-witness-missed.md), played against a client with scripted witnesses. The older verdict on replies before a snapshot had the same fault.

**The cause.** A witness may find replies on the verified stream, and yet tie them to no commit. It then names their span, and the client brings them to be looked up. A lookup does not show that a read was recent: the stream does.
But the client brought all that it held in that span, and not only what it had reported. Two firms could sign a stale read at a position between two true ones, just before the verdict came. A lookup finds that true at its index.

**The fix.** Such a verdict counts only for the receipts of its own sighting (`internal/session/reports.go`). The forged one is reported like any other, and differs from the stream.

**Test.** `TestOnlyWhatAWitnessHasFoundOnItsStreamIsLookedUp`.

**The cost.** Other receipts in the span wait for their own verdicts.

**Attacked since.** A rogue witness gave that verdict for every stale result of a leaver. None was confirmed. A lookup itself could be misled, which is [W75](bug-w75-index-that-wraps-round.md).
