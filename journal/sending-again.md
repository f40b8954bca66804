# When a client sends a call again

> **Partly superseded** by [one-window.md](one-window.md): the window is now for a line-up, and follows another rule.

The third design's client is `internal/session`. A receipt is final, so all that is left to decide is when to send a call, and where.

## The problem

Two needs pull against each other. A call that a leader does not serve must go through both followers within some hundreds of milliseconds.
But under overload every call is that late, and three copies of each would make the overload last for ever.

## The rule

Connections are reliable, so lateness alone is no sign that a call is lost. These are:

| Sign | What the client does |
|---|---|
| A new epoch | Sends all the shard's open calls at once, unless it is overloaded. |
| The leader's connection closes | Sends them through both followers. |
| The leader says Busy | Shrinks the shard's window, pauses, and sends the call again. Every fourth time it goes through the followers. |
| A call is overdue, and a later one has been answered | Sends it through the followers. |
| A shard answers nothing for 300 ms | Sends one call through the followers, and waits twice as long for the next. |

That probe is the *newest* call. Whichever copy of it is answered, all the others have then been overtaken, so a lost frame is mended in one step.
With the oldest as probe, the client could not tell a lost frame from a slow queue. That option, and a timer for each call, were rejected by argument and not built.

Nobody vouches for a Busy, so it never refuses a write that has left. Only reads, and writes that still wait in the client, are shed:
after a second of waiting while their shard is at work, and after a tenth of that once shedding has begun. The time of an outage does not count. [H720](bugs/bug-h720-writes-sent-only-to-expire.md) tells a slow shard from an outage.

The window is for each shard, where the second design's was for each server. A shard now stalls when any member dies, and its calls would have filled the window of its leader's healthy shards.

## A wrong guess

At first a window shrank only on a Busy or a lost call. Against a scripted leader that was ideal: at three times its capacity it was sent 4,098 calls, and served 3,993 of a possible 4,000.
On real processes answers took seconds. So now a window also shrinks when an answer takes 150 ms more than twice the quickest, and quick shedding no longer waits for a Busy.
The two changes were measured only together.

`ledgerwatch-lab bench --firms 4 --servers 4 --shards 16 --keys 5000 --client-procs 2 --rate 70000 --duration 10s`, with everything on three cores of a machine that had other work, alternately:

| | Answered a second | Median read, in s | Failed, of 700,000 |
|---|---|---|---|
| Before | 35,180; 34,775; 35,804 | 4.8; 4.1; 4.2 | 76,204; 91,341; 76,779 |
| After | 41,530; 34,145; 43,031 | 1.5; 3.1; 1.4 | 189,269; 140,391; 166,619 |

More calls fail, since the excess is refused and not answered late. The median is still far above the scripted leader's 120 ms, and we have not found where the rest is spent.

## A lost leader

The same union at 2,000 calls a second, with one firm's server and councillor struck. In one run each, the slowest call took 199 ms after a kill, and 683 ms after a pause.
While a shard is stalled the client polls a councillor at each tick of 20 ms, and less often as the stall grows old.

## What a call costs

`BenchmarkCall` has the peak mix's share of writes and its size of values, with encoding and decoding but no network. Three runs on an AMD EPYC:

| Calls that share a receipt | µs for a call | Allocations |
|--:|--:|--:|
| 1 | 131 to 137 | 21 |
| 16 | 13.1 to 15.0 | 5 |
| 128 | 6.3 to 7.0 | 4 |

By arithmetic that is about 130 µs for a batch, which has three seals to verify, and 5 µs for each call.
