# Asking one follower, and other ways to replay less

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The figures are of the first design. The follower now signs the result.

**Problem.** A read cost five steps of the reference: the request, two rounds and two acknowledgements. Each is run by
its server and replayed by two witnesses. Replay and the servers' own steps were 40% of the profile.

All figures are `ledgerwatch-lab bench --servers 24 --shards 2000 --rate R`, three alternating runs of 12 to 15 s on a
32-core AMD EPYC virtual machine. Machines differed between rows, so compare within a row only.

| Change | R | µs of server time, before | after | Read p99 in ms, before | after |
|---|---|---|---|---|---|
| One follower for a round; the commit index waits for the next append (9b2a33e, then a9cea32) | 100,000 | 218, 219, 232 | 208, 211, 213 | 2,120 to 10,000 | 451 to 1,183 |
| A witness keeps inputs only; the Raft log is dropped at each root; with longer seals (a9cea32, then b6d168b) | 80,000 | 258, 259, 268 | 246, 247, 249 | 97 to 1,007 | 56 to 81 |
| Feeds are not sent with replies, and rest 250 ms before replay (754e6ec, then b4303da) | 80,000 | 222, 240, 262 | 238, 238, 245 | 81 to 1,273 | 61 to 85 |

**One follower is kept.** The leader asks whichever last released a reply, and both if reads are already waiting. If that
one stalls, a logged prompt asks the other a tick later, so the first read on a shard after its follower dies waits 50 to
100 ms. No promise changes: one follower always was a quorum, and it stores what bears the reply out before it answers.

**We guessed 20%, and got 3%.** By arithmetic it removes two of a read's five steps. But those were the cheapest steps,
and under Zipf's law many reads already shared a round. The gain is mostly at the edge of overload.

**Resting feeds is dropped** (04503bc). We guessed that cache misses made replay dear, as each of a server's 750 replicas
is cold when its turn comes, and that fewer, longer replays would mend that. Nothing measurable changed, and the audit
lag rose from 2.5 s to 3.5 s. We kept the other half, not sending a feed with each reply, for 0.003 of `audit_ratio`, and
ran only the short tests. That was wrong: a lie followed by silence was then only suspected, and not proven (5f1710d).

**Not sending a feed with each reply is dropped too.** It took `audit_ratio` from 0.0625 to 0.0596, and we kept it at first,
thinking that only acknowledgements wait for feeds. But a proof does too: it needs the input just before the false reply.
A check from outside found that `lie-then-silent` now ended in suspicion and not in a proof, against R8.
`TestLieInTheLastBatchBeforeACrashIsProven` now holds that in the short suite.

**Not built.**

- *One round for all the shards that two servers share.* The follower would have to log nothing per shard, so its word
  that it is still in a term would have no place in that shard's chain. A follower that lied to a deposed leader would
  cause a stale read with no proof against anyone.
- *Sending appends to one follower at once, and to the other in batches.* The second would be behind at every failover,
  and its feed would have to spell out writes that it has not been sent.
