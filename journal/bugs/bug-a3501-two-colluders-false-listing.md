# A3501: two colluders' false listing goes unproven

> **Current.** Open. One attempt mends it only for a light reader, and was not kept.

**Found by** a model-run review of the threat model. That listed this rest of [K9](bug-k9-colluders-beside-a-stand-in.md) as a limit, with no reason why it has no fix. It has been shown in the simulator, and not on real processes.

**How it shows.** Two members of a shard leave a key out of their claims, and the reader believes them. That takes two rogues, so it is beyond P2. But both have signed the lie, the third member could prove it, and nobody shows it the claims.

**Cause.** A reader asks the third member only if the first two differ.

**Tried.** The client kept a random sample of the pages on which two had agreed. Each second it asked the third member for the same, and disputed any difference. One false listing was among a hundred true ones.

| Pages kept | Seeds of 20 with a proof |
|--:|--:|
| 1 | 1 |
| 8 | 5 |
| All | 20 |

**Why it was not kept.** A page's claim can take 1 MiB, and a watch of every key has one from each shard several times a second. So a busy gateway can keep only a small sample, which catches a habit and seldom one lie.
To check all adds half to the servers' work for readers, and was not measured. Two colluders can also seat a stand-in first, which makes no claims.

**Left to try.** That sample, bounded in bytes, and asked of whichever third server later has the records. An export keeps its claims, so `audit` could check all of one.

**Test.** `TestTwoColludersFalseListingIsProven` is marked. It also showed that the simulator's oracle panicked where it should have reported an honest server's false claim, which is mended.
