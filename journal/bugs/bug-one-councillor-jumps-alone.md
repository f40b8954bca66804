# A councillor follows wrong clocks alone, and does not count again

> **Current.** Open. It costs service, and no answer is wrong.

**Found by** the simulator's seed 285, with [an unrelated patch](../replacing-a-slow-member.md#why-the-patch-is-not-applied) that changed the seed's course. It has been repeated without the patch, but only in simulated time.

**How it shows.** Of four councillors, one stays an hour ahead and promises nothing. The union serves without it. If another is absent within that hour, no machine has a latest, and all writes wait.
They go on about 2 s after the absent one returns, or once the hour has passed. With eight councillors it uses up one of the three absences that the union bears.

**Cause.** A councillor jumps to what a quorum of wall clocks has passed, but only once its promise has run out, and promises end at different moments. In seed 285:

| Second | What happens |
|--:|---|
| 14.7 | The clocks of f2 and f3 go over two hours ahead |
| 15.1 | f3 restarts |
| 16.3 | The clock of f1 goes an hour ahead, which makes a quorum. f1, f2 and f4 stop renewing their promises, in order to jump |
| 17.1 | f3 has waited out its old promise. It jumps by an hour, syncs that, and serves |
| 17.4 | All lose power, before the other three have jumped. Two of the clocks are set right before they resume |
| 20.0 | f1 is left dead. f2 and f4 do not follow f3, since one councillor may be a rogue, and f3 may not go back |

It needs no restart. With a quorum of clocks an hour ahead for 0 to 3 s, in 150 steps, one councillor was left alone ahead in 3 runs among four firms, and in 4 among eight. All lay between 1.8 and 2 s. With true clocks there was none.

**Is it promised?** The order of revisions holds, and the time never falls. But no councillor is faulty, since wall clocks may be anything. So it breaks "one councillor's absence fails no call", and service within 60 s of the last fault.
The threat model's [limits](../../docs/threat-model.md#every-limit) name the state, a bare quorum of which one is far ahead. They do not say that honest councillors can get into it.
[A fast timer behind a cut](bug-fast-timer-behind-a-cut.md) ends in the same state, but that takes a faulty councillor.

**Fix.** None yet.

| Option | Verdict |
|---|---|
| Remember the highest time that a quorum of clocks has shown: `k.Raise(byWalls)` in `steer` | Tried. It mends the first test below, but not the second, which is seed 285's: a restart forgets it. It would also make the briefest error of the clocks permanent, and one councillor may be the only one to see that |
| Follow one councillor when only a bare quorum is heard | A rogue could then name any future |
| Let the one that is ahead go back | It has promised, and readers keep its promise. It would become a faulty councillor |
| Follow clocks only after they have been ahead for some seconds | That moves the moment at which setting them right does harm, and does not remove it |
| Jump in two steps: each syncs the time that it is willing to jump to, and says so. One jumps once a quorum is willing, and a willing one follows a single colleague | The likeliest mend. It changes the record on disk and the reply, and needs the model first. Not tried |

**Tests.** `TestOneCouncillorMayBeAbsentAfterMostClocksWereBrieflyAhead` and `TestOneCouncillorMayBeAbsentAfterAllRestartedAmidWrongClocks` are marked. Both pass if no clock is wrong, if only two are, if the three stay ahead for 4 s, or if the absent councillor is the one that jumped.
