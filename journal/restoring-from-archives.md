# Archives as a source for the restore

> **Current.**

## The problem

A restore from nightly backups loses a day. The archive has every write within a second, and [the restore stays as it is](one-recovery.md). So `archive rebuild` makes what a backup would have been, and nothing after that knows the difference.

## What had to change

| Found by | What was wrong | Now |
|---|---|---|
| Reading | Readers cut a ledger at the lowest base of any restore in the charter. One abandoned `recover …/empty` hid the whole archive | A restore counts only if the archives have a receipt of its era, or it is a succession. Archives that end earlier are like a backup, and the servers judge them |
| Reading | A predecessor's archive gave the successor a disk with a foreign epoch | The copy is adopted as it is rebuilt |
| Reading | A server that had started in an abandoned successor took its own archive for another union's | It passes over those volumes. Readers still list them as damaged |
| Sequences | From the newest checkpoint a shard had no old versions. All three members then showed as filling until the servers that were gone were evicted | It starts a `history` term back, and runs all entries since. `--since` trades that for speed |
| Real processes | A transaction that only reads, and outlasted a `recover`, was told that its revision was compacted | It takes a new one |

Feeding only the old versions into a checkpoint would be faster than running a month of entries. But the store takes them newest first, and a month of a busy shard's does not fit in memory.

## The span in doubt

The base's receipt has three stamps, and no member vouches for a later entry before that one. So every write that was acknowledged before the middle stamp, less half a second, is on the ledger. No server's word is needed.
An idle shard's last receipt can be a minute old, so its span is then too wide. The time of the archive's last file would be closer, but it is one server's word.

## Results

`blackbox` kills the servers under 100 payments and 150 other calls a second, and excuses only writes from the later of "three seconds before" and the reported time. It checks `missing` and `torn`, and that reversing the torn payments balances the books.

| Scenario | Cores | Result |
|---|---|---|
| `archive-shards`: three of four servers, twice | 3 | Held |
| `archive-union`: everything, twice, 16 shards | 3 | Held |
| `archive-union-wide`: the same with 2,000 shards on 12 servers | 9 | Held, in 251 s, with 30 torn payments |
| The same | 3 | **Failed.** The shards did not settle within 60 s (K19), and one write that was a little over three seconds old was lost. The run timed out |

The machine's load was about 180 on 32 cores throughout. The three seconds hold only while a server keeps up, and nothing waits for the archive. So these scenarios are not in CI's draw.

## A thousand sequences

`-sequences 328` plays 334 seeds of each of three kinds. The new kind writes real archives from the simulated disks, and rebuilds two in three of its lost disks from them. The first run had 27 failures:

- **A loss.** A salvage file was named by its last entry. A copy with a gap and a later whole copy got one name, so the second file was never written (`TestCopiesWithOtherWritesGetOtherSalvageFiles`).
- **A stall.** A restore whose first server had since gone back to a frozen disk counted as under way for an hour (`TestARestoreIsAdvisedAgainIfItsFirstServerHasGoneBack`).
- Salvage files were lost with their machines in a later disaster. A server now copies them into its archive, and the test's operator collects them as the guide says.
- The rest lacked old versions, as above. Where the archive itself begins at a checkpoint, the members still fill until the gone servers are evicted, which the test's operator now does.

With those mends all 1,002 pass. In seed 404 of the storms, the servers rightly held up a restore that the simulated firms had signed below an earlier era's trail. Those firms now take the base that the commands would.
