# H220: true conflicts on a much-written key waited for minutes, or were given up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but for [H223](bug-h223-conflict-with-no-recent-point.md).

**How it showed.** A tester of crashes and restarts found it on real processes. A key had 5,100 versions, callers tried to create it, and each holder in turn was paused for 2 s.
A minute later 298 conflicts had been given up, and 1,333 still waited. A swap on an old revision, and a key whose old versions have expired, fared the same in tests.

**Cause.** A deposed leader's replies are looked up (`internal/witness/recheck.go`). To confirm a conflict the witness must know that the same signed write was not applied earlier, so it read every
version since the condition first held. For a create that is the key's whole history. That part of the walk took no shortcuts, and ended at 4,096 versions, or at one that had expired.

**Fix.** The witness must still know that. It has three ways now, and none takes a server's word.

- Its own table of sessions may still remember that this very write met a conflict. A write is decided only once.
- The client brings the highest point that it had been shown before it signed the write. If the witness's own log has that print, the write is not before it, since nobody can foresee a signature.
  A point that the log lacks is ignored. The client keeps the point with the receipt, on disk too.
- What is left of the walk takes shortcuts, and the next try goes on by them. None passes a version with the write's name.

**Tests.** `TestConflictsOnAKeyWithExpiredVersionsAreConfirmed`, `TestOnlyConflictOfANewClientIsConfirmed`, `TestConflictsOnAKeyWithThousandsOfVersionsAreLookedUpInTime`, `TestConflictKeepsThePointBeforeItsCall`.
For the other side, `TestConflictIsNotConfirmedIfItsWriteWasAppliedEarlier`.

**Cost.** A reply that is brought to be looked up takes about 20 bytes more, in protocol 4. So does a conflict in the spool and on the shelf, which an earlier build cannot read. A receipt takes 24 bytes more memory.

**Attacked since.** On real processes, 16 callers took locks and swapped two keys while holders were paused or killed. In two runs none of 18,849 conflicts had its value read, and no receipt was given up or left waiting.
Those runs had no rogue. In tests, a false conflict was brought for a create or a swap that had applied, in 180 histories whose lengths lie around those of a shortcut, each with six points. None was confirmed, and every true one was.
