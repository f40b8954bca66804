# The council: one short chain for each term

> **Current.**

## The problem

In [the third design](third-design.md) a shard stops until the council has certified its next epoch. A firm's death makes about 750 such proposals at once, and may take a councillor with it.
They must be certified in a few hundred milliseconds. The rest of the time the council should cost nothing, and its disk must not grow.

## Which library

| Option | Finding |
|---|---|
| dbft | Faster and smaller, but it locked up for good in 244 of 2,000 simulated runs with one crash. Rejected |
| SmartBFT, go-ibft | Not tried: we could not have their modules |
| CometBFT v0.40.1, consensus only, over our transport | Chosen. It adds 17 MB and 83 modules, two under MPL-2.0. The version is pinned, because v1.0.1 is older |

A trial of CometBFT ordered 750 unsigned records of 300 bytes in 93 ms, in 258 with the proposer killed, and in 583 with the next two killed. A round trip of 15 ms added 19 to 78 ms.
With the library's default gossip interval of 100 ms the burst took 414 ms. An idle councillor took 4% of a core, and the disk grew by 1.2 MB for a burst.

## Two decisions

**Each term is a chain of its own,** with fixed validators and its own folder. A term ends when the councillors change, or at the first block from height 32 of its chain.
Once that block is certified, the folder is deleted. We did not build the usual alternative, one long chain. It needs the library's validator updates, which apply two heights late and halt everyone if one is invalid,
its pruning, and its state sync with a light client. Its write-ahead log also grows to a gigabyte. The price of terms is one extra block at the start of each.

**A block counts only if it carries the certificate of the one before,** and each decides a hash of the whole table. Otherwise a councillor that restarts could hold epochs whose endorsements nobody has kept.
Now at most one block lacks a certificate, and only certified state is stored. Replaying the log is harmless, since old blocks name old certificates. A councillor that is behind fetches just the rows that have changed.

After a change of councillors the new ones certify every present epoch again, so a member never needs to believe retired keys.

## The library's traps

The trial found the first six, and reading the source the others.

| Trap | Mend |
|---|---|
| A crash before the log's end-of-height mark, and then another, forgets votes and locks. It wedged 5 of 7 trial runs | The mark is added at each start |
| An empty or old disk votes at old heights | The key runs only beside the table that was made with it. The log begins once the table is as new as a quorum's, and nothing is signed at a height that is known to be decided |
| A dead proposer costs a whole time-out | One that is silent for 450 ms, or whose connection broke, gets no time in its first turn at a height |
| Only a councillor with work starts its timer | Any vote wakes the others |
| The signer does not sync its folder, and a panic in consensus is only logged | Our own signer, and the process ends |
| Gossip polls | It is parked 100 ms after the last event |
| Gossip assumes that a connection loses nothing, but our transport reconnects unseen | Messages are numbered, and a gap restarts the link |
| A restart just after the write-ahead log has rotated hides a chain's first height; a torn record makes the library rewrite the file in place | A filler record, and truncation |
| Each stop leaks two goroutines and a ticker; gossip outlives the database | They are reached by reflection and ended; a closed database reads as empty |

Several of these rest on how this version is written. Read `internal/council/comet` against the source before any upgrade.

## Figures

`LEDGERWATCH_MEASURE=1 go test -v -run Measure ./internal/council`. Eight councillors as processes, and the eight servers that the test plays, all share four cores and one disk of a busy machine, on loopback.
Both closers send each proposal to every councillor, with 64 statements to a seal. The time runs until every certified epoch has come back and been checked. Each cell is the median and the worst of 12, in ms.

| Proposals | All alive | One killed | Two killed | Two paused |
|--:|---|---|---|---|
| 1 | 42; 54 | 46; 85 | 39; 59 | 37; 82 |
| 750 | 148; 179 | 154; 181 | 110; 144 | 123; 131 |
| 2,000 | 262; 319 | 246; 265 | 224; 310 | 264; 368 |

Faults came 500 ms before the first burst, which is when servers would notice silence. We have not measured this code with a delay on the network.

Each change by itself, from one run each, so small differences may be noise:

| Change | Without | With |
|---|---|---|
| No wait for a silent proposer: 750 with two killed, worst | 436 ms | 144 ms |
| Parking gossip, which polls each 4 ms: an idle councillor | 9.5% of a core | 1.0 to 1.2% |
| Dropping relayed copies of a block before the library logs them: 2,000, median | 341 ms | 262 ms |
| Freeing the table's log files at once, not at the next scrub: the folder over 600 bursts of 750 | 171 MB and rising | level at 33 MB |

## What we got wrong

- We first chose the proposer's time-out when the log fell idle. A proposer that died after that, which is the usual case, still got all of it. Only the first burst after a kill showed this, in about one run in four.
- All councillors first sent five beats a second, and took 1.5 to 2% of a core. Now only the next proposer does. What is left is mostly the waking of threads.

## Limits

- The log's time is that of its previous decision, and an idle log decides every five minutes. Honest councillors also go by their own clocks, but a rogue proposer can use a `recover` up to five minutes after it has lapsed,
  or longer if the council was down. We did not let voters judge a proposer's clock, because a block that some have locked and the others come to refuse would stop the log for good.
- A rogue councillor can keep the others deciding empty blocks. That costs them processor time, but no disk.
- A councillor on an old disk may vote twice at the one height that is open. It counts as faulty.
- The tests kill processes, and crash the table's disk in memory. None cuts the power under the library's own files.

## A rogue against the library

`TestARogueCouncillorStopsNobody` has one councillor send each message of its library's twice: first with random fields changed, and signed anew. It also votes twice, and proposes blocks with any field changed.
The others are restarted meanwhile, and none may end, give up a height or stop deciding. About 300 short runs and 20 long ones, some under the race detector, found nothing beyond [the twins](bugs/bug-c2060-twin-blocks.md).
