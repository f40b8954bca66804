# Receipts that wait for a witness which is away

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**Problem.** A client keeps each receipt until both witnesses have compared it (R9). With one firm of eight down, a gateway at 24,000 calls a second gains about 9,500 such receipts a second, and each took a kilobyte of live memory.
In the ten-minute run it grew from 0.3 to 2.5 GB. It stopped there only because, beyond a million, it gave receipts up. So after two minutes of an outage R9 was no longer kept. They did stay in the gateway's files, but
so did every other receipt of the same second, and a restart would have read them all into memory.

## Options

| Option | |
|---|---|
| Keep only the last receipt of each stream that the other witness has confirmed, since its hash covers the rest | Not built. That the rest are on the same chain would be one witness's word. If that one and the leader are both rogues, the third could no longer prove their lies |
| Keep 48 bytes for each in memory, and the rest on disk | Not built. By arithmetic 1.6 GB an hour, which is still no bound |
| Read the existing files again when the witness returns | Not built. They hold every receipt, 36 GB an hour, and no verdicts |
| **Move them to files of their own, by witness** (1954e2f) | Kept |

A receipt that has waited six seconds is written, with what the other witness has said of it, to a bundle for the witness that it waits for. Only when that is synced does its first file let go of it.
A witness's first few bundles are read back and reported like any receipts, so no verdict has a second path through the code. What is not settled in its turn goes to the back of the line. Otherwise a rogue leader could
hide a fork behind receipts that are never settled. Refusals are never moved, so a rogue cannot fill the disk with them.

A caller that waits for one result's confirmation keeps that receipt in memory. If it asks only after the receipt was moved, the receipt is compared a second time. If it asks after `retention`, that fails although the first comparison may have passed.

The simulator's clients use bundles of eight, so that its runs move receipts too.

## Measured

One gateway at 23,750 calls a second on an 8-core virtual machine, against [stand-ins for 240 servers](../gateway-pipeline.md#what-one-call-costs-at-240-servers). Thirty of them stopped about 15 s into the load. Once each. No call failed.

| | Away for | Most resident | Waiting, at most | Given up | Median / p99, ms |
|---|---|---|---|---|---|
| 0b488bd, before | 145 s, to the end | 1,922 MiB | about 1 million | **419,226** | 31 / 478 |
| 0ecfee6 | 240 s | 432 MiB | 2.25 million, in 919 MB of files | 0 | 26 / 80 |

After the return all were confirmed in about 70 s, by witnesses that confirm at once. Real ones must first replay what they missed. Resident memory rose from 310 to 365 MiB in the last 200 s of the outage, and we did not find why: two
profiles of the live heap, 55 s apart in another run, showed no growth.

With no firm down this rig had 18 to 20 ms and a p99 of 50 to 75, in shorter runs, so an outage still costs the gateway something. Writing a receipt and reading it back took about 9 µs, on workers.

The 220 refusals of the ten-minute run did not recur, with either build, and their cause is still unknown. The old build's longest wait was 1.8 s, and the new one's 0.2.
