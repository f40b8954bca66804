# When all are slow

> **Current.** It adds to [slow machines](slow-machines.md).

## The problem

Three long stalls in four seconds cost a server its seats. Where all stall, chance gives some server those all the time. The move gains nothing, and on full cores it makes the others later. So [an overload of payments](bugs/bug-payments-overload-collapses.md) changed 2,500 epochs, and [equal stalls](bugs/bug-equal-stalls-move-seats.md) kept a sixth of the shards away.

## The rule

Each server keeps [a mean](../internal/server/policy/stutter.go) of how late each peer is, over about 15 s. A peer stutters only if its mean is also three times what is common. *Common* is what over a third of the servers have reached, three at least, and two firms. Those are two firms besides the peer itself, so one firm cannot excuse anybody, however many servers it has. In place of the mean, it is enough that the peer has been late three times as often as is common: [the mean alone excused too much](bugs/bug-lone-stalls-excuse-a-slow-server.md).

Lateness of up to 25 ms counts as none. In a calm union the common mean is therefore zero, and a slow server goes as soon as before.

## The overload

24 servers and 2,000 shards on four cores, at three times their capacity. Each figure is one run. The first four rows are a tester's, on a slower day.

| Build | Made a second, at last | Epochs changed | Failed, back at 0.7 times |
|---|---|---|---|
| ead48d02 | 2; 53 | 2,464; 2,598 | 100%; 98% |
| Another gate in the client | 9 | 4,056 | 94% |
| Stalls are no ground | 279; 370 | 0; 0 | 0; 0 |
| No stall counts while a third are 25 ms late | 268; 428; 283 | 0; 0; 0 | 0; 0; 8% |
| ead48d02, in turns with the next two | 725 | 357 | 0 |
| The mean, against the median | 268, of a capacity of 600, which fails the script | 0 | 1% |
| **The mean, against what is common** | 836; 687; 712 | 0; 0; 0 | 0; 0; 0 |

Tests ran on the same cores during the run that made 268.

## Equal stalls

Sixteen servers each stand still about every 3 s, on nearly full cores.

| Build | Shards away, % | Calls failed, % |
|---|---|---|
| Before | 15; 23; 10; and in turns with the last row 17; 15 | 0 |
| Remember each server's peak, beside other trials | 7; 7; 11 | 0 |
| The mean, against the median | 7; 8 | 0; 0 |
| **The mean, against what is common** | 0; 0; 4; 0; 0 | 29; 5; 0; 0; 0 |

The two runs with failures came just before the host's load average was seen at 165. Calls were slow there after the stalls had ended too. We take that for the cause, but did not show it.

In a model of the pings alone, over 20 seeds, a server stuttered for 1.4% of the time before, and never after. One that stood still for 200 ms in each 300 stuttered for 98% of the time. One that stood for 100 ms in each 200 did for 84% before, and never after.

## What failed, or was left

- **No stall counts while a third are late** ([patch](when-all-are-slow.patch)). It keeps even a very slow server whenever the union is busy, and fails `TestAServerStuttersForAsLongAsItIsTheLatest`.
- **Remembering the peak** (the same patch) still compares counts of three or four, which chance decides.
- **The median was too low a bar.** Over 15 s, two servers of 16 were three times as late as that by chance.
- **A mean over 30 s** was no better in the model, and doubles the wait for a verdict in a noisy union.
- **A budget for such moves** was not built, since none was left to limit.
