# H30: after an outage, a distant client was never served again

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: When a shard's oldest waiting call is about to run out of time, its newest goes first.

**How it showed.** Two servers were down for longer than the calls' time-out, under a steady 100 calls a second from a client whose replies took 50 ms or more. The shard came back, and every call of that client went on failing for as long as the load lasted.

**Cause.** Calls were sent oldest first, and a shard that seems to be down gets one in 50 ms. Once they had piled up, the oldest always had a few milliseconds left, and ended before its reply came.
So the client never took in the reply that named the leader, and asked the same follower for ever.

**Fix.** At each of a shard's turns, the newest call changes places with the oldest if that has used up half its time, and has less left than an attempt may take. So some call always lives to hear its reply, or to time out.

**Test.** `TestDistantClientFindsTheLeaderAfterAnOutage`.

**Cost.** In that state, a few calls go ahead of older ones.
