# H126: a retired server learnt of a move up to ten seconds late

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Seeds 4206, 1000096 and 1000641 of the simulator, at c119155. In each a move had waited out `grace` for a silent server ([H66](bug-h66-silent-arbiter-after-a-lost-disk.md), [H95](bug-h95-waiver-waits-for-a-dead-holder.md)), and was made in the last seconds of the minute
that the union has to recover in. One server did not know of it in time. It had been drained, and was still running.
Who found it is not recorded.

**The cause.** Nobody gossips to a retired server, as most are switched off. So it learnt of a change only through its own summaries, which go out every ten seconds.

**The fix.** A server notes the retired ones that have gossiped to it in the last twenty seconds, and tells them of a change of the charter with its neighbours.

**Test.** `TestNewsReachesARetiredServerAsSoonAsTheOthers`.

**Cost.** Five small frames for each change, to each retired server that runs, from about one server of each firm. A move that `grace` puts into the minute's very last second still fails a run.

**Attacked since,** in vain, but only by reading: for a retired server that makes others keep or send without bound.
