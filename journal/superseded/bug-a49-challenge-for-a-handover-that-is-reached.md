# A49: a witness made a challenge that nobody could answer

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The fix of [H103](bug-h103-streams-that-a-witness-missed.md) brought it about.

**How it showed.** Seed 1002563 of the simulator, at 04a8ca4. An honest witness sent an audit challenge from position 178 to position 178, which its receiver refused as malformed.
That receiver was a rogue. An honest one could not have answered either, and would have stayed suspected.

**The cause.** A witness that follows missed streams notes the end of the first, and challenges for that. It dropped the note only when a segment took it there. Here it got there another way.

**The fix.** The note is used only while it is beyond what is verified (`internal/witness/displaced.go`).

**Test.** `TestNoChallengeIsForAHandoverThatIsVerified`, which tests that choice alone. The whole case was rerun only as that seed.

**The cost.** None.
