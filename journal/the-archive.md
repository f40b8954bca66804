# The archive

> **Current.**

## The problem

Evidence about a record that went wrong is the reason for this store. Yet at 63a61d31 a replaced value was gone after an hour, and its writer after 30 days.
A backup was always whole, which is 30 TB a night at the customer's size, and a restore lost all since the last one. Nor could a bad batch of writes be undone but by hand.

The aims: no call waits, the peak pays under 5%, three lost disks cost at most three seconds, and a key's history comes within a second from ten million writes, in a file that shows no other record.

## How to prove a version

This was the hard part. A version is a leaf under its own entry's results, but a follower sees a receipt only now and then. These were argued, and only the last was built.

| Way | Why not |
|---|---|
| Store each entry's receipt | Only the leader has them all, so two of three archives could prove little. At the peak an entry has about one write, so it would add half to the size (arithmetic) |
| The trie's path under a checkpoint | It shows up to fifteen neighbours' records, and needs every checkpoint's nodes |
| The links along the shard's versions | Only a whole version opens its link, so that shows the later records |
| The ledger's hashes up to a receipt | That proves that a request was ordered, and not that it applied |
| The archiving server signs its versions | One firm's word is worth nothing against another |
| **A running hash of all versions, in each outcome's summary** | It changes rules 5, and costs one SHA-256 of 65 bytes for each version |

With the running hash, one receipt a second proves all of a shard's versions, from any one archive. `verify` and `export` then need no replay either. A history of three versions took 2,082 bytes.
The header had no room for it (246 of 256 bytes at worst), so it is an item of its own.

A receipt proves only the versions after the hash with which a section begins. So a forger could begin late, and leave the first ones out. Readers compare that hash with where the section before has ended.

## How entries get there

| Way | Why |
|---|---|
| Read them back from the disk each second | Not chosen. It decodes and hashes all again, and the versions are not on the disk until their checkpoint is |
| **Encode each as it is run, and replay from the disk only what was dropped** | The usual path is one copy while the entry is in the processor's cache |

The second path is needed anyway. A server can store a checkpoint and crash before its next file, and then never runs those entries again. After a power cut all three archives would have the same hole.
The replay has a goroutine and a view of the disk of its own, and rests half the time. New sections are written meanwhile, out of order, so that a long catch-up or a large checkpoint holds back nothing.

After any failure the writer forgets all that it knew, and reads its positions from the directory again. So a full disk, a lost mount, a deleted archive and a restart are one case.

A receipt is twenty times an idle shard's entry, so sections with no write wait for up to a minute. In between, each file has 15 bytes for each shard that say how far it is settled.

An idle shard has an entry only once a minute, so no later revision could be exported until then. A leader with an archive therefore asks for a watermark every two or three seconds. What that costs an idle union was not measured.

## Figures

All are from six cores of a machine that was busy with other work. **The cost has not been measured at the full peak.**

The peak's mix ran on 4 servers and 330 shards, at 24,000 calls a second for 14 s. So each server had its 250 seats, and three quarters of its calls at the peak on 24. No call failed.

| In turns | Without: µs a call, p99 of reads and writes in ms | With |
|---|---|---|
| 1 | 93.1, 44, 63 | 96.6, 46, 71 |
| 2 | 86.4, 76, 146 | 97.0, 60, 104 |
| 3 | 93.2, 44, 57 | 97.9, 93, 145 |

That is 4.1% by the medians, and 12% in the worst pair. The p99s are too noisy to say anything. A profile at a lower rate gave the archive's own functions 2% of a server's time.

| What | Result |
|---|---|
| A write of 32 bytes, in each archive | 860 bytes. The version repeats the signed request |
| `verify` of four archives with 828,000 versions in all | 3.3 s |
| `history` of a key with ten versions, from four archives of ten million versions each | 0.08 to 0.11 s, and 0.33 s with no indexes |

By arithmetic, a firm archives about 1.6 TB a day at a sustained peak.

Those ten million were one real volume of 200,000, hard-linked fifty times, and all in the page cache. A lookup reads one bucket of each volume and only the files that have the key, so real ones should differ little. A cold disk, or a key with many thousands of versions, was not tried.

Under puts and payments, one server was killed, one lost its disk, one its archive's directory for longer than the retention, and one had its archive deleted. No call failed, and the gaps were reported.
The export from all eight archives had the same 20,152 keys and values as the running union's at that revision.

## What went wrong

- The machine first read the running hash as a segment began. A store opens the new root only after the entry has ended, so it read the old one. The tests of invented states found that at once.
- A checkpoint's own summary had the running hash of the next, empty segment. Every test of the rules passed, since all members agreed. `verify` on a real union called every archive forged.
- A checkpoint could overtake the newest sections, which were then dropped as repeats. Two of eight gaps in a run with faults were of that kind.

## Undoing writes

`revert` lists the prefix twice and writes the difference, each key on the condition of the revision that was shown. One transaction cannot do, as that has at most 128 keys.
It shows the changes unless told to apply them, and `--as-of` ties the two runs together with no file of a plan. Each write has an idempotency key, so a run can be repeated, and a late copy of a create undoes no delete.

An export that its reader could see only part of would have the rest deleted. A signed export says what its reader saw. For JSON lines, a record that is older than the file and not in it is left alone.

## Not built: retiring a prefix

The trie is ordered by the hashes of keys, and a record does not hold its key. So the rules cannot find a prefix's records: the leader would have to name them in entries.
A record would then vanish with no version, which the store now takes for the sign of an invented state. Claims, fills, quotas and both chains of versions rely on that too. It needs a model first.

## At the peak

`bench --shifting --servers 24 --shards 2000 --rate 190000 --duration 20s --timeout 3s` ran in turns on 32 cores, at cd5cb24c. All archives shared the servers' one disk. No answer was wrong.

| | Servers' µs a call | Writes' p99, ms | Failed, of 3.8 million |
|---|---|---|---|
| Without | 90, 80, 80 | 277, 64, 60 | 0, 0, 0 |
| `--archive` | 105, 100, 91 | 3,000, 3,000, 205 | 446,690, 267,807, 0 |

**That is 14 to 26% more, against a target of 5%, and two runs failed calls.**

### The cause was the device

The kernel's counters showed it. That disk takes 600 MB/s for some fifteen seconds, and about 400 after that. The peak writes 360, and the archives 225 more.
Once the burst was spent, a write took 65 ms in place of 0.3, and the servers' syncs waited among the archives' files. With the archives in memory no call failed.

No format would fit: the values alone are over half of an archive. So the archive now [yields](../internal/recovery/archive/yield.go). It syncs each 512 KiB, and rests if that and the server's own sync were both slow.
That needs no knowledge of devices, and so also covers separate volumes under one machine's allowance. The mender takes no job meanwhile.

| Archives | Servers' µs a call | Writes' p99, ms | Failed |
|---|---|---|---|
| On the disk, before | 106, 110 | 3,000, 3,000 | 396,004, 434,988 |
| On the disk, resting 12 times a piece of over 15 ms (runs of 30 s) | 106, 93, 88 | 3,000, 632, 275 | 312,771, 0, 0 |
| **On the disk, resting 64 times a piece of over 10 ms** | 91, 84, 83 | 272, 148, 114 | 0, 0, 0 |
| In memory, beside that | 83 | 69 | 0 |
| None, beside that | 94, 78 | 3,000, 49 | 98,995, 0 |

In both runs of the last four rows that failed calls, the host withheld 55 processor-seconds or more. Against the quiet run without, the archive costs 6 to 17%, so **the target of 5% is still missed.**
An archive that yields is behind, so three lost disks then cost more than three seconds. [The rule has since changed](bugs/bug-slow-syncs-make-the-archive-lag.md), as this one took a slow device for a full one. A load that stays above the device's rate for a quarter of the retention brings the failures back. That was not run.
