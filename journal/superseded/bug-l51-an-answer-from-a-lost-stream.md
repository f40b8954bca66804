# L51: a leaver kept a stayer's word after that one's disk went back

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** In a test of the fix of [L50](bug-l50-a-withheld-move.md). The honest stayer restarted out of the leaver's hearing, and told it that it held the move. Its disk then went back to before the move.
The leaver let it join, and a write was confirmed on the rogue's other branch, all within `patience`. The rogue then answered too, and the leaver approved the move. That is the state in which L50's waiver undoes the write.

**Cause.** The leaver asked again only if it heard a stream with a higher number than the one that had answered. A disk that goes back opens a lower one.

**Fix.** It asks both again whenever it hears another stream of either than it did when it asked (`internal/server/affirming.go`).

**Test.** `TestStayersWordOnAMoveIsLostWhenItsDiskGoesBack`.

**Cost.** Another round trip if a stayer restarts during the asking.

**Attacked since.** An answer that comes late does no harm (`TestLateAnswerOfALostDiskApprovesNoMove`). A first disk or process that comes back did: [L93](bug-l93-a-disk-comes-back-with-a-move.md), [L94](bug-l94-displaced-process-speaks-for-a-move.md).
