# Making a step cheaper

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The figures are of the first design.

**Problem.** An operation of the peak mix is 2.7 steps of the reference, and each is replayed twice. In a loaded union a step took 6 to
9 µs, and in a loop 2. The profile was flat, and its hottest lines were loads from memory, which on these machines take 200 to 370 ns when they miss.

The machine was a 32-core AMD EPYC virtual machine, busy with other work. So the two builds ran **at the same time**, on eight cores
each, and then again with the cores swapped. Equal builds then agree within about 2%. Compare within a row only.

    ledgerwatch-lab bench --servers 6 --firms 6 --shards 500 --procs 4 --clients 4 --keys 30000 --duration 7s --rate 24000

| Change | µs an operation, before | after | |
|---|---|---|---|
| Log entries of 48 bytes with one pointer, not 190 with six; a list for the writes since the root, not a map; a witness's chain in blocks; scratch memory shared by all replicas (ddf04c4) | 221, 225 | 204, 213 | Kept. The p99 fell from 63 to 48 ms, and a server's memory from 340 to 255 MiB |
| Frames encoded in place, and fewer allocations in a step (c36213e) | 181, 193 | 179, 183 | Kept |
| Prefetching a replica's memory, eight replicas at a time (f378e33) | 199, 200 | 194, 195 | **Removed** in 90bb033 |
| The same with huge pages | 213, 213 | 201, 209 | Not kept; the p99 was 121 and 241 ms against 69 and 83 |
| Letting feeds rest for 200 ms, so that a replay takes several at once | 205, 209 | 205, 208 | Not committed |
| A profile-guided build | 186, 190 | 200, 201 | Not committed |

No output of the reference changed: the golden traces and the rules' version are as they were.

**We guessed that misses were four fifths of a step**, and that prefetching would hide most of them. It moved 12% of the profile into the
prefetch instructions themselves, and saved 2.5%. That does not pay for reading Raft's private fields through `unsafe`. Resting feeds,
which rests on the same guess, has now failed twice ([one-follower.md](one-follower.md)).

**What we had missed** came out when four servers ran on one goroutine, with no sockets. Alone on the machine they took 115 µs an
operation. Sixteen copies on sixteen cores took 200 to 275 µs each. These virtual processors share cores and caches, so a full machine
does about half of what its count suggests, and code that is "slow under load" is largely just that. It also explains why servers seemed
to use the same number of cores at every rate. Only doing less helps, and what is left is spread thinly: replay 30%, own steps 20%, sockets 11%, the
log and its sync 9%, verifying 6%, the collector 5%. Raft's own allocations are about half of all objects, and it is not ours to change.
