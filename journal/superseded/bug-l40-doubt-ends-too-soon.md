# L40: the end of a doubt confirmed the writes of the lost branch

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** By going on from where [L27](bug-l27-a-forgotten-move.md)'s test stops. B has forgotten a move, and serves with the rogue A and the leaver C. A write on that side waits, as it should.
In four ways it was then confirmed, though its branch lacks a confirmed write and cannot be kept.

| What happened next | Cause | Fix |
|---|---|---|
| B follows, and A tells it of the move | The next roster's arbiter ended B's doubt, while B still had the other branch's log | A replica confirms nothing while its log does not lead up to the roster |
| B leads, and hears of the move before C | B's pings no longer named the shard, so C confirmed its replies | A ping ends a doubt only if its sender has the same charter |
| B leads, and loses its disk again | Its first pings named no doubt | A replica that has yet to join, and to hear the arbiter, names one |
| B leads, and C restarts and misses its pings | C had kept B's doubt only in memory | It is on C's disk |

**Test.** `TestWriteOfASideThatMissedAMoveIsNeverConfirmed`. Without the fixes all four cases fail.

**Cost.** A row on the disk for each peer that has ever had a doubt. While the charter changes, a doubt can last for some pings more.
