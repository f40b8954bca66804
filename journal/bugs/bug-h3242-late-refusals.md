# H3242 and H3369: as an overload begins, some refusals take seconds

> **Current.** Lessened. Open for a few of the calls that come before an overload is found.

**Found by** measuring [the rule of demand](../overload-is-demand.md), and by an independent, model-run test of floods (H3369).

**How it shows.** Refusals should come within about a second. In a flood their p99 was 3.2 s against 13fd760d's 2.3, and a sixth fewer calls were served. These runs were made in turns, on three cores of a crowded machine:

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 16 --keys 3000 --value-size 100 --rate 120000 --duration 10s

| Build | Runs | Refusals' p99, s | Served a second, median | Direct reads |
|---|--:|--:|--:|--:|
| 13fd760d | 7 | 1.2 to 2.7 | 45,700 | 36 to 53% |
| Before | 7 | 3.4 to 4.2 | 41,500 | 12 to 14% |
| **Shedding after 1.5 s** | 4 | 2.0 to 3.4 | 43,600 | 11 to 14% |
| After 1 s | 3 | 2.3 to 3.0 | 41,500 | 12 to 15% |
| That, with no direct read once a doubt has waited 0.5 s | 3 | 2.1 to 2.4 | 42,700 | 8 to 12% |
| After 1 s, with no doubts at all | 3 | 2.2 to 3.2 | 44,700 | 36 to 41% |

**Late refusals.** A flood is found after about a second, and the calls that were let in meanwhile were shed after a quarter of their time. By a count, that was every call that was shed: 2.5 s late, with the usual time-out.

**A first fix.** They were shed after 1.5 s, within a tenth and a quarter of their time. Any sooner refuses calls that a threefold flood leaves room for (`TestTheExcessIsRefusedAtOnce`).

**Fewer served** is the cost of [checking every direct answer](bug-h2881-doubts-refuse-calls-at-the-peak.md), and stays. On full cores members seldom answer at the same entry, so most direct reads leave a doubt.
Clients made up to 44,000 a second, and servers answered 12,000 at most. Direct reads then stop, and ordered ones are dearer. To stop sooner gained nothing.

**What is left.** For its first seconds, a lasting loss of capacity looks like a slow spell. In such a spell calls must be kept for over two seconds, or [H1503](bug-h1503-h1821-refusals-after-an-outage.md) and [H1561](bug-h1561-refusals-after-a-freeze.md) return. If it does not end, those calls are refused late.
To serve all that were let in had calls run out of time at the peak.

**The second fix** [serves them after all](../whose-lateness.md), unless they can no longer be answered in time. That was not measured at the peak.
The entrance also took a flood's first second for capacity, and learnt nothing while the bound drained. It now counts answers. Behind a narrow link, the refusals' p99 in seconds 2 to 4 fell from 3.5 s to 17 ms.

**Cost.** Calls that come as an overload begins are answered after up to three quarters of their time-out, where some were refused after 1.5 s. The few that are still shed are refused that late too.

**Tests.** `TestRefusalsArePromptAsAFloodBegins`, `TestRefusalsArePromptAsAnOverloadBegins`, `TestRefusalsArePromptInAMildOverload`, `TestAFloodIsRefusedAtTheDoorFromItsStart`. `TestNoCallIsAdmittedOnlyToBeRefused` is expected to fail.
