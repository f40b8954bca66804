# split-watermark-stops-shards: one follower had promised to refuse what the other had vouched for

> **Current.** Fixed.

**Who found it.** An independent, model-run test on real processes, with the script `split-watermark-stops-shards`.

**How it showed.** A rogue leader sends a write to one follower, gives the other a watermark just above that write, and goes away. All four shards that it led stopped for good. Neither restarts nor an eviction helped.

**Cause.** Every base that the first follower signs must have the write. The second refused it as a closer, by its own watermark.

**Fix.** A follower that closes with the other follower takes that one's ledger if the leader has vouched for its end. It then waives its own watermark, and its check for older rules. The watermark that the epoch has inherited still binds.

- The leader or the other follower is honest, and holds the write with no receipt. So its watermark is not above the write, and no reader was told otherwise.
- A rogue leader gets no waiver as a closer. A rogue follower can show only an honest leader's ledger, which passes anyway.
- Nobody is framed. A claim stops at the lowest of three watermarks, and a closer vouches for nothing.

The same rule ends two more stalls, in which a restarted follower has taken from the leader what the other refuses: a write below the other's watermark, and a write under older rules.
That old write then enters the base, as it already could at a restarted closer. A ledger that is too heavy for one follower heals by itself, which was run but not modelled.

**Options.** `model/time/closing_test.go` searches one closing with two entries, forks and restarts, and demands that two honest members can close from every state. It finds the bug in two steps. The fix passes 1.5 million states.

| What waives the watermark | In the model |
|---|---|
| The other follower's vouch alone, which was the first guess | A rogue follower falsifies a settled range |
| The leader's vouch, shown by either peer | So does a rogue leader |
| Only the lower watermark binds, or only one heard from all three | The same |
| Both others' vouches | It stalls after a restart |

**Cost.** One more round trip, in a closing that would have been refused. No frame or stored row changes. Four shards that had stopped under ead48d02 served after a restart on the new program.

**Test.** `TestFollowersCloseThoughOneHasAWriteBelowTheOthersWatermark` and the others in `splits_test.go`. `TestNoRogueCloserHasAWatermarkWaived` fails with the unsafe waivers.
