# Slow machines

> **Current.** It replaces the rule in [H1040](bugs/bug-h1040-slow-server-keeps-its-seats.md).

## The problem

Every write waits for the slowest of three. The old rule added up the time for which a server's pings had lately been late, to 7 s, with a second rule to hurry it. It could not see stalls under 75 ms, and a member that paused saw no other do so.

## The rule

[Count stalls](../internal/server/policy/stutter.go), however long. Each drains away in 4 s, and more than two above what is common is a ground. A server also says how long its process has stood still in each half second, which [a goroutine that naps](../internal/server/stillness.go) measures.

Two of 20 simulated servers are slow, beside a calm p99 of 10 ms. These are the p99 from 5 s to 20 s, and the epochs that began then. Each cell has the two apart, and in one shard.

| They | Before | After |
|---|---|---|
| Stand still for 200 ms of each second | 11 ms, 0; 12 ms, 7 | 11 ms, 0; 11 ms, 0 |
| Stand still for 50 ms of each 100 | 56 ms, 0; 56 ms, 0 | 11 ms, 0; 11 ms, 0 |
| Sync in 100 ms | 186 ms, 6; 202 ms, 6 | 11 ms, 0; 11 ms, 0 |

The second row is the gain of the server's own word, and the third that of counting. When one server after another stood still for 400 ms, the slowest call took 411 ms, before and after.

With scarce simulated processors and a calm p99 of 68 ms, two servers at half speed kept their seats, and the p99 was 94 to 106 ms. At a tenth they lost them within 5 s, and it was then 84 ms. That is one trial, and no test keeps it.

On real processes, 20 servers took 3,000 calls a second on eight cores of a quiet machine, three runs each in turns. The calm p99 was 13 to 35 ms, and no call failed. The host withheld 5% in the first run from before, and under 2% in the rest.

| Stopped by signals | Before | After |
|---|---|---|
| Two, for 200 ms of each second: seconds until the p99 stayed under 50 ms | 12, 13, 6 | 3, 3, 3 |
| Two, for 50 ms of each 100: the same | Not in 15 s, at 51 to 86 ms | 4, 4, 4 |
| That change's slowest call, ms | 94, 94, 78, with no change | 188, 188, 188 |
| Any one, for 400 ms each second: slowest call, ms | 475, 459, 442 | 459, 459, 475 |
| A site of four, for good: slowest call, ms | 754, 688, 655 | 885, 721, 786 |

That is not known to be two thirds of what the union carries, and slow syncs were only simulated.

Earlier, 16 servers ran at 1,000 calls a second on three cores of a crowded machine, where the calm p99 was 50 to 150 ms. One run each says little, but no call failed.
With two servers stopped for 200 ms of each second, the p99 was calm again after 4 s, where it had taken 7. The change of epoch itself held calls for up to 1.2 s there, and 0.95 s before.
With two stopped for half of each 100 ms, the seats moved after 2 s and held calls for up to 1.5 s, where before nothing had moved. The gain was lost in the noise.

**A stall of 400 ms could pass for silence,** since the last ping may have left 100 ms before it. On real processes one such change of epoch held a call for 950 ms. Silence now takes 50 ms more.
In the simulator that ended the 4 needless epochs of that trial, and a site that is cut off costs 0.7 s in place of 0.6. The quiet machine never showed it, but does show that cost.

## What failed, or was left

- **A quicker verdict split the members.** One complained before the other had seen anything, which only moved the lead, and cost a second epoch. So the first now only marks the server, and waits up to 2 s for the other.
- **Measuring stillness by the server's own ticks** was rejected on paper. They are late when it is busy, as on its return, and at fixed times they can miss a rhythm altogether.
- **Handing a slow leader's lead to a follower first** was not built. A write needs all three members, so it would be as slow, and there would be two changes of epoch.
- **A planned change of epoch still holds calls for a round of the council,** and not for two round trips. To end that, the council would have to certify an epoch before its base is known. That changes how an epoch is closed, and so needs the model first.
- **A processor quota that only a loaded server meets** does not show once it has no seat. It then returns, and stays out for twice as long each time.
- The naps wake each server about 33 times a second. Their cost was not measured.

## Two stalls of the council

**A councillor whose timer had raced stayed out.** By its timer every colleague's reply was stale, so it steered by nobody, and each time that its promise ran out it jumped to its timer and promised again.
Now only the others move on a number whose promise has run out. Rejected: letting it forget its number, as after a lost disk. Readers keep its old promise, so an honest councillor that was alone ahead would become a second faulty one.
`blackbox -only time-councillor-timer` then passed with three seeds of three. A timer that is only somewhat fast, while its councillor is cut off, still gains for as long as the cut lasts.

**With four firms, a server cut off from the councillors and another's crash stopped writes.** Its peers now [pass its polls on](../internal/server/timerelay.go), but only if it cannot be replaced.
Rejected: taking the time from two peers' stamps, or from its own timer. Either changes the rules that `model/time` checks, whereas a signed reply is only a slower one. Leases are not passed on, so this lasts for ten minutes.
