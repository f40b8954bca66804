# H1265: late answers were taken for a queue

> **Partly superseded** by [one-scheduler.md](../one-scheduler.md): servers now give credit, with which a steady delay counts however long it is.

**Found by** [a test of starved machines](../going-home.md).

**How it showed.** Once every answer took over 250 ms, windows closed to a few calls, and the rest were refused though the union could carry them.

**Cause.** A window knew only the quickest answer that it had ever seen. And a session had at most 256 writes open on a shard, which at 400 ms is 640 a second.

**Fix.** What an answer takes among at most 64 calls is the way's delay for as long as it is steady, and the target is an eighth more.
A first version did not ask for steadiness. At the peak most windows hold few calls, so their targets would follow the queues upwards.
[An earlier try](../one-window.md) allowed twice the delay and more, and senders outbid each other. Writes go on in up to four series of numbers once the oldest has waited 250 ms.

**The limit.** A client cannot tell a slow way from other clients' queues. So the target stops at three times the usual one, and slower answers still count as an overload.

With answers of a second, one shard still serves a client 250 writes a second, and refuses some of 1,000.

**Tried for that.** A target of up to twelve times the usual one still refused some of 500 a second. It also failed `TestSlowAnswersToFewCallsDoNotLengthenTheTarget` and `TestTheExcessOfASlowShardIsRefused`.
The second demands refusals from a shard whose answers all take 1.5 s, so no rule can pass it and serve every slow way.

**A wrong guess.** Sixteen servers on two cores refuse some of 12,000 calls a second because they are full, at about 180 µs a call. They served 10,189 before, 11,059 with [the new backlog](../overload-is-demand.md), and 9,879 with a fixed target of 750 ms too, once each.

**Cost.** A process can leave four sessions on a shard, and not one.

**Tests.** `TestLateAnswersAloneAreNoOverload`. `TestAnswersThatTakeASecondAreNoOverload` is expected to fail.
