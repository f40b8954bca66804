# Catching up, when the replica waits for its witness

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [coming-back.md](coming-back.md): a witness that has been away now skips first, and replays the gap later from the feed. The first three steps of "What it does now" stand for one that has missed little.

## The problem

A replica now acts only on what its witness has replayed. So after a restart or an absence the shard is short of it until the witness has caught up, and that was background work before.

The runs below are `ledgerwatch-lab bench --rate 6400 --duration 25s --victim s1 --fault-at 5s --restart-after 8s`, once each, on six cores of a 32-core AMD EPYC virtual
machine that was busy with other work. The bytes are reliable and the times are not. `audit_ratio` is over the whole run, and is 0.05 without the fault.

| Version | `audit_ratio` | Audit lag at the end |
|---|---|---|
| f721e62, which audits afterwards | 0.18 | 2 s |
| Always skip to the newest certified checkpoint, and replay the gap afterwards (49a15e6) | 0.39 | 11 s |
| Go on from where it stopped, if the server is within 12 roots (0206a10) | 0.31 | 2 s |
| And leave out of the first segment what the witness already has | 0.28 | 2 s |

Then we asked only for the entries up to the last verified one, and took the rest as a compact feed (0bf603a). Over 60 s on a quiet machine, with an outage of 10 s,
that gave 0.11 against f721e62's 0.14. [verify-then-act.md](verify-then-act.md#what-it-costs) has the runs.

## What we got wrong

We expected skipping to be cheapest, since it reaches the present in one segment. But a witness that skips lacks the records that the stream now reads. It cannot follow the feed until its own replica has
caught up, and that takes several messages, each of which must be verified by fetching the open segment again. One stream's was fetched nine times. The gap then had to be replayed as well.

A witness that goes on from where it stopped makes the missing roots as it replays, in memory, and needs no trie nodes. Storage allows 16 such roots, or about 2,000 writes to a shard. Beyond that it must skip.

## What it does now

1. After its own restart it asks for the entries from the last checkpoint up to the last that it had verified. It has the hash there, so they need no signatures, and it replays them on its own records.
   The server only reads its disk. That segment must not be signed as self-contained: the verifier would pair its signatures with the wrong messages, and convict an honest server.
2. It then asks for the compact feed, a segment at a time, from both peers at once, so that each one's pointers find the other's messages.
3. The third replica's messages are inlined only if that replica cannot help.
4. A witness with no records, or far behind, skips, and replays the gap backwards by challenges. That still fetches the open segment several times, and the gap in full.

This did not hold at the intended peak. [coming-back.md](coming-back.md) says what replaced the last point.
