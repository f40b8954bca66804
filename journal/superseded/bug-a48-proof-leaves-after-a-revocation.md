# A48: a proof left for a client that had just been revoked

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: What [A11](bug-a11-revoked-keys-still-served.md) had left.

**How it showed.** Seed 3114 of the simulator, at 8738175. A client asked for a deviation, which is a part of a log. The server then learnt that the client was revoked, and 30 ms later sent it the proof.

**The cause.** The client's standing was looked at when it asked. The answer then waited for its batch's sync. The proof was from before the revocation, so the client saw nothing that it could not have had a moment earlier.

**The fix.** The standing is looked at again as the frames leave (`frame.Sendable` (`internal/frame/door.go`)).

**Test.** `TestProofThatWaitsForASyncGoesToNoRevokedClient`. It tests that check. That the server's driver calls it is one line, which the simulator has its own copy of.

**The cost.** One look at the type of each frame that a server sends.

**Attacked since.** An answer to a challenge that had waited for its turn held writes from after the revocation: [A63](bug-a63-answer-built-after-a-revocation.md).
