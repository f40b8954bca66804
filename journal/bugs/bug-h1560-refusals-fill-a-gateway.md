# H1560: a gateway on one processor spent it on refusals

> **Current.** Fixed, as far as refusing is cheaper than the processor allows.

**Found by** [a measurement of refusals](../refusing-at-once.md).

**How it showed.** With thousands of HTTP connections, a gateway at times served a twentieth of what it could, and refused seconds late.

**Cause.** The client's goroutine takes 512 calls each time that it runs, and then waits behind every connection that is ready. A refused connection is ready again at once, and over HTTP a refusal costs half of an answer.
So each round had 512 answers and thousands of refusals.

**Fix.** Gets, puts and deletes over HTTP wait for that goroutine as long as half of their time allows. Their connections bound them. Where refusals are cheap, the queue is still kept short.

These are single runs on a crowded machine, with spinners on the gateway's core. The HTTP driver is not in the repository.

| | Before | After |
|---|---|---|
| HTTP, 6,000 connections, a third of a core: served in each second from the third | 683 to 3,254 | 1,985 to 4,515 |
| The same: refused in each | 1,344 to 5,448 | 0 to 30 |
| etcd's API, 33,000 offered, half of a core: served a second | 19,097 | 21,569 |
| The same: refusals' p99 | 1.5 s | 0.7 s |

**The limit.** Reading and refusing a call of etcd's API costs about a quarter of answering it. So the more is offered, the less is served, and a caller's own line can make refusals late: 9,403 of 30,000, and 2.1 s, on a third of a core.

**Cost.** Those HTTP calls waited for up to 4.6 s.

**Test.** `TestAnEntranceHasRoomForAStandingQueueThatIsServedInTime`.
