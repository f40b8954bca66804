# Rare stalls of others let a server that stalled all the time keep its seats

> **Current.** Mended, with the limits below.

**Found by** an independent, model-run test, with the script `lone-stalls-excuse-a-slow-server`. It came with [the mend for overloads](../when-all-are-slow.md).

**How it showed.** Three servers of eight each stood still for 0.4 s once in 10 s. A fourth stood still for 120 ms in each 300, and was not replaced in 40 s. ead48d02 took 2 s. Where only one firm had the rare stalls, it took about 20 s.

**Causes.**

1. A server had to average three times the common lateness. That is a mean of fading peaks, so short stalls never reach the bar that a few long ones set, however many they are.
2. The slow server counted as one of the two firms that make slowness common. So one other firm could excuse it, by stalling or only by saying so. The test for a single stall had that flaw in ead48d02 too.

**Mend.**

1. A server is also worse than the others if it has been late three times as often as is common, and twice more, over about 15 s. Any delay over 25 ms counts. In an overload all have many of those, so none stands out.
2. [What is common](../../internal/server/policy/common.go) takes two firms besides the server that is judged. All four measures of stalls share that rule.

| Script | Before | After |
|---|---|---|
| Rare stalls at three firms | never; never | 4.4; 4.1 s |
| At one firm | 17.6; 21.2 s | 2.5 s |
| Three stood still once, 4 s before | 9 to 11 s | 3.2; 4.9 s |
| `equal-stalls-move-seats`, shards away | 0 to 4% | 0% |
| `payments-overload-collapses`, epochs changed | 0 | 0 |

The host's load average was 50 to 70, and other tests shared the cores. So the capacity for payments was only 102 a second. A draft with the first weighting below changed 17 epochs.

**Cost and limits.**

- Beside rare stalls the verdict took about 4 s, where ead48d02 took 2. That is mended below.
- Two slow servers in a union of four are now both judged slow. That cannot be told from one slow server and one liar.
- Two firms can still excuse a server, and one of them may be its own, through another server. A server that watches only two others still takes one's word.
- If some server stalls for 0.4 s every 1.7 s, stalls of 120 ms do not always stand out. In a model of the pings, that is so with the older rule too.

**What failed.** A server that pings seldom shows a fifth of its short delays. Counting each of its late pings five times made the verdict take 9.6 s, twice, since long stalls are seen anyway. Weighing delays by their length as well made it 20.5 s. Now only its delays under 100 ms count five times. That is a precaution: without it the verdict took 4.1 s, and no test fails.

**Tests.** `TestAServerThatKeepsStallingStuttersSoonBesideLoneStallsAndLies` fails without the mend, in all six cases. `TestAServerIsNotWorseForPingingMoreOften` guards the other side. Its servers admit their stalls, as real ones do. In a first draft they did not, and those that ping often stuttered for up to 9% of the time, with or without the mend.

## Within three seconds

The promise is one to three seconds. We played the same stalls on whole simulated servers, from eight moments, and printed the sums. Each row adds to those above it.

| Change | Alone, s | Beside rare stalls, s |
|---|---|---|
| None | 2.6 to 3.1 | 3.0 to 4.1 |
| Each round's word that a server has stood still counts. Only one in 0.9 s did, so that a slow sync would not count twice | 1.4 to 1.9 | 3.0 to 4.1 |
| A ping that is late because the judge itself stood still is no delay. Each such stall had counted against all, which raised what is common | | 2.1 to 3.2 |
| It takes three times as many delays as is common, or four more if that is more. It took three times as many and two more | | 1.8 to 2.6, from 25 moments |

**Cost.** In the model of servers that all stall alike, one of 640 stuttered for 1% of the time, where none had.

**Test.** `TestASlowServerGoesWithinThreeSecondsBesideOthersStalls` fails without these, at seven moments of eight.
