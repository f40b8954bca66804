# A27: a long invented run put off its liar's admission

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A server is suspected while its traces take longer than 20 s.

**How it showed.** A rogue signed in a stream that nobody follows, at the end of 300 short segments from an invented checkpoint. Its witness [traced them back](bug-a5-backdated-lie.md#a-run-from-an-invented-checkpoint),
and the rogue was trusted for longer than the promised minute.

**Cause.** Each segment had its own challenge, which the rogue met in time, and nothing bounded their sum. A trace takes four segments a second, and the rogue chooses their number.

**Fix.** The limit is on the whole. Once some signature of a server's has needed a trace for 20 s on end, the witness suspects it (`internal/witness/trace.go`) until none does. By then it has shown everything, or admitted a loss.

**What was weighed.** A faster trace only calls for a longer run. So does any other order: the rogue can hide the one bad join anywhere among correct segments, so the witness must replay them all to tell it from an honest server.
Until then it must trust both or suspect both, and suspicion is what an honest server can undo.

**Tests.** `TestLieAtTheEndOfALongInventedRunGoesOnTheRecordInTime` and `TestAnExtendedTrueRunThatNobodyFollowedEndsInTrust`.

**Cost.** An honest server whose second process has gone on unheard for over 80 segments is suspected by that witness, for a second for every four more. That suspicion shows in `status`, but has no open challenge to pass on.

**Attacked since.** Another firm could make a short true run overdue, which is [A43](bug-a43-a-true-run-traced-for-ever.md). That takes a stream of the honest server's that nobody followed.
