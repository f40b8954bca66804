# A witness that reuses its own replica's results

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The last section takes back the sharing with the server's own replica.

**Problem.** A server runs three replicas of each shard: its own, and its witness's copies of the other two. Each executed every write, and a leader's
did so twice, for the result and again at the commit. That is twelve executions across a shard's three servers. Each walks the table of sessions, reads a
record and hashes a version. The Raft log has a running hash, so a witness can tell that a peer's log is its own. Could it skip the work, and still detect every deviation?

## The two ways

**Full shadow replicas** (5e65bda). Each copy has its own table and its own list of the writes since the root. They have nothing in common but the store.

**Shared effects** (e8b310c, `replica/execution.go`). What an entry does is worked out once and kept. Whichever of the three replicas comes to
it first executes it, and the others take the effect. We first meant the witness to take only its own replica's results. But a follower replays its leader *before* it acts,
so most of the saving is the other way round. The leader's two executions become one as well, so three are left of the twelve.

Only the key-value rules are shared. Each copy still steps its own Raft, encodes every output and hashes its own chain, so a false message or reply is caught as before.
The golden traces did not change by a byte.

## Why we thought that a rogue could not steer it

A witness replays a rogue on its unsigned word. So the rogue chooses what is executed first, and an honest replica must not be misled by that.

| The rogue's replay has | Why nobody else uses its effects |
|---|---|
| Another entry | An effect is kept with the log's running hash, and is used only where that is equal |
| The same log over invented records, or invented sessions | Effects are found by the root and the table, as well as by the point in the log |
| A write that fails half way, for want of a record | The table is marked as spoilt, and the next replica starts again from its root |

The worst that it can do is to make each replica execute for itself, as they all did before. `TestARogueCannotSteerSharedEffects` tries each row, and fails if any of those four checks is
taken out. The three replicas in every other test of the reference share their effects too, and each log is then replayed without. The verifier shares nothing.

## Measured

A 32-core AMD EPYC virtual machine, in turns, three times each. The second column is 5e65bda with that one change. No operation failed, and no answer was wrong.

    ledgerwatch-lab bench --servers 24 --shards 2000 --rate 130000 --duration 60s --shifting

| | Full shadow replicas | Shared effects |
|---|---|---|
| Servers' processor time, µs an operation | 161, 164, 168 | 161, 161, 162 |
| Reads' median, ms | 47, 56, 57 | 40, 42, 43 |
| Reads' p99, ms | 115, 162, 373 | 93, 99, 100 |
| Largest server, MiB | 779, 780, 795 | 772, 779, 784 |

The batch interval follows the machine's load, so a saving is spent on shorter batches and shows as less waiting. With the interval fixed, and the two builds
[side by side](cheaper-replay.md#how-it-was-measured), it was 212 against 209 µs, and 232 against 228.

**We first kept shared effects.** They were quicker in every run, and one structure replaces two. But **the gain is under 2% of the processor time**, where we had guessed 5% and first hoped for far more.
Executing writes was only 6% of a server's profile. A replay is dear because of Raft, hashing and memory that is not in the cache, and none of those can be
shared: they are what differs between the three replicas, and what a witness is there to check.

## That was wrong for the server's own replica

A reviewer found a fourth row for the table above. A rogue follower fed inputs that the gate refuses. The replay stepped them all the same, so as to build a proof, and executed an entry on a half-built
execution. The honest replica beside it took that effect, signed a wrong root, and could not clear itself (`TestFalseFeedCannotSpoilTheEffectsThatAnHonestReplicaShares`).

8daac15 stops such a replay from sharing, which closes that case. But the rule that failed is wider: what an honest server signs had come to depend on the reference having no
bug under any input that a rogue can choose. No gain of 2% is worth that. **So a server's own replica now executes everything itself.** Only the witness's two copies share,
where a wrong effect can at worst start a check by the verifier, which shares nothing. That leaves six executions of the twelve. The figures above are for three, and we have not measured six.
