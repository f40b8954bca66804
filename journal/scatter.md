# Narrow against wide scatter

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: The figures are of the first design.

## The problem

`scatter` is about how many peers a server shares its shards with ([placement.md](placement.md)). With few, one frame and
one check of a seal cover more messages, and there are fewer pings and connections. With many, a dead server's work is
spread more thinly, and its seats refill from more sources. Both are the same code, chosen in the charter, so the loser has
no commit of its own: everything here is 5eceba7.

## How it was measured

On a 32-core AMD EPYC virtual machine with 128 GiB and one virtual disk, very busy with other work (load 40 to 70), with 25
shards a server. Each figure is from one short run.

    ledgerwatch-lab up --dir D --servers 24 --shards 200 --scatter 4 --clients 4 --procs 2 --absence 4s &
    ledgerwatch-lab bench --dir D --rate 6000 --keys 10000 --duration 6s
    ledgerwatch-lab bench --dir D --rate 6000 --keys 2000 --duration 5s --victim s1 --fault-at 1s

*Refill* is from the kill until a gateway's `/v1/status` showed s1 with no seats and no shard short or waiting. It includes
the 4 s of `absence`. Wide is `--scatter` equal to the number of servers.

I first ran the two in turn, and wide came out 40% cheaper (728 against 1,219 µs at 8,000 operations/s). The machine's load
had nearly doubled meanwhile, and a starved server makes larger batches. So each pair below was started together, to suffer
the same machine. The wide union of 96 took longer to start, so that pair overlaps only in part.

| servers | operations/s | scatter | µs of CPU an operation | audit_ratio | commitment_ratio | failover | refill |
|---|---|---|---|---|---|---|---|
| 24 | 6,000 | 4 | 1,634 | 0.076 | 0.28 | 1.1 s | 5.4 s |
| 24 | 6,000 | wide | 1,700 | 0.085 | 0.33 | 1.1 s | 4.5 s |
| 24 | 3,000 | 4 | 1,919 | 0.091 | 0.30 | 0.9 s | 5.5 s |
| 24 | 3,000 | wide | 2,046 | 0.109 | 0.34 | 0.9 s | 4.4 s |
| 96 | 1,000 | 4 | 7,359 | 0.264 | 0.32 | 0.6 s | 4.7 s |
| 96 | 1,000 | wide | 10,512 | 0.294 | 0.32 | 0.8 s | 4.7 s |

No operation failed and none was wrong.

## The choice

The default stays 4. It took 4 to 6% less CPU at 24 servers and 30% less at 96, and its audit_ratio was a tenth to a sixth
lower throughout. Failover showed no clear difference. Wide refilled about a second sooner at 24 servers, and no sooner at 96.

## What this does not show

- I expected narrow to win by more, through batching. These loads are 10 to 250 operations a second for each server,
  against the intended 790, and little batches either way. The gap at 96 is probably pings to 30 peers and not 4.
- Shards held a few hundred kilobytes at most, so refill measured the protocol and not the copying. With 50 GB a server,
  narrow has 4 sources and wide about 30, and wide should refill several times sooner. That is reasoning, not a measurement.
- Arithmetic: two dead servers stop a shard if they share one. Of 240, a given second server does so for 4 of 239 choices
  when narrow and about 30 when wide, but then stops several shards and not one or two.
