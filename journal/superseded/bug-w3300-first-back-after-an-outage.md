# W3300 and H3301: servers that were back first served with the time of their crash

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it showed.** All clocks were true. A shard's three servers crashed 30 s before the other five, and started first. Their puts got revisions 26 s below earlier ones, and a watch missed all 15 (W3300).
Under rules 3, after 65 s, they refused every write (H3301). If one had crashed two minutes before the others, no payment was made for as long (H3302).

**Cause.** Only a majority of clocks could raise the time. Those three bore each other out in the one that they had kept.

**What failed.** The first fix made writes wait if two firms' clocks showed an outage, and let three make up for ten minutes. Slow clocks [show none](../no-fix-arguments.md), and nor do true ones once the time has run ahead.
Our wrong guess was that some rule about clocks could tell that a time is late enough.

**Fix.** A server orders writes only while it is *sure* that none has been answered with a later time. No wall clock can make it so. Pings say whether the sender is sure, and the latest time that it may have *used*, which outlasts a restart.

1. A write takes three firms. So a server becomes sure once fewer than three have a timekeeper that is unheard or has used a later time, and under a third of all are unheard. A later time is waited out.
2. It also does on the word of two firms that are sure, or of one if two firms' clocks do not gainsay that.
3. While more are unheard than rule 1 allows, they may be serving. Then clocks raise nobody beyond a sure server's time, and a sure server's time does not fall. So both sides of a cut go on alike. That ends only once enough have pinged afresh.
4. Otherwise a server whose time falls by over 200 ms must become sure again. It waits out a smaller fall, and up to ten seconds by which a shard is ahead.

**Why H3301 is necessary.** Three servers restart with the time T on their disks, and their clocks show T + 60 s. Either all were down for 60 s, or for 100 s, in which three others served, and these clocks are 40 s slow.
They see the same in both, and in the second any write is backdated. Promise 50 allows any clocks, so they must refuse in the first too.
That [does not cover](../no-fix-arguments.md#a-second-review) servers that had no seat.

**Cost.**

- After founding, or once every server that runs has restarted with no sure one left, writes wait until all but two firms' timekeepers run: all but one, of four to six firms with a server each. Three dead machines of three firms are enough for that. Reads go on.
- The log names them. To start or evict one ends the wait, but an empty disk or an eviction leaves the order [to most clocks](bug-w3565-an-empty-disk-hides-an-outage.md). The caller's error speaks of overload.
- Meanwhile, as with three firms down, the time follows no clock that is set right.
- A shard with a member that is no timekeeper takes writes only while three firms' timekeepers are heard. A union that has such servers waits out five more seconds, unless the outage has.
- A ping has up to ten more bytes.

**Limits,** by reading. Rule 1 counts on one of a write's three members. If two are unheard, and the third has lost its disk, lies, drains or runs 13fd760d, only most clocks keep the order, as before.
So they do for a server that starts among older ones.
A leap in the second before a cut is noticed is [W2940](bug-w2940-servers-disagree-on-the-time.md).

**Tests.** `TestNoOutageReordersWrites` stops and starts any servers with any clocks, among cuts, pauses and amendments, with 4, 6 and 8 firms. Before this fix 31 of 40 seeds reordered puts. With our first try 2 did,
as a leader went on ordering puts for a dead follower, which left its shard ahead. Now none of 200 does.
`TestASureTimeIsNeverBeforeAnAnsweredOne` has only the clocks, with up to ten firms, drifting timers and older builds. It found that servers of both sides of a shifting cut passed for a whole union. Of 3,000 seeds, a handful meet W2940, one of them by 20 ms as a cut heals, and one meets [H3460](bug-h3460-a-kept-leap-is-waited-out.md). Those are skipped.
If it also lets most clocks be wrong beside older builds, 8 of 500 reorder writes.
`TestServersThatAreBackFirstBackdateNoWrite` demands the refusal, as do `TestThreeServersMakeTransactionsThoughOneHasKeptNoTime` and `TestThreeServersWithDifferentTimesMakeTransactions`.
