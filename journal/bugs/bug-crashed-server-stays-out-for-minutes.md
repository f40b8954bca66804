# A server that had crashed a few times stayed out for minutes

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `crashed-server-stays-out-for-minutes`.

**How it showed.** One server of an idle union was killed, and restarted 1.5 s later, each time that it was home again. It needed 6, 9, 18, 33 and 65 s to get its seats back, and then over 80. The promise is 60 s.

**Cause.** A [mark](../../internal/server/policy/mark.go) doubled its life at each failure, up to 512 s. Pauses and cuts counted too.

**Mend.** No back-off may outlast the promised time, so a mark doubles only up to 32 s. The one exception is a mark for slowness in a union of 256 servers or more, which begins longer than that. It is no longer handed on to that server's next crash. The script then gave 4, 10, 18, 34, 33 and 34 s.

**Cost.** A server that keeps failing, or a rogue that leaves no proof, is tried again every 32 s in place of every 512. By arithmetic, a failover of one or two seconds each time stalls its shards for 3 to 6% of the time. That was not measured. [A simulator](../who-is-replaced.md) once gave 1.1% with the long marks, and 24% with marks that never doubled.

**Rejected on paper.** To end a mark after a spell of prompt pings helps a rogue as much, since it can ping promptly. So does a limit only for those who were silent, since it can be silent.

**Test.** `TestAServerThatHasOftenCrashedIsTriedAgainWithinAMinute`.
