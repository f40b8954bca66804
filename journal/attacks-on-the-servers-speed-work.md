# Attacks on the servers' speed work

> **Current.**

The changes of [the-peaks-tail.md](the-peaks-tail.md) and [idle-servers.md](idle-servers.md) were read and attacked apart from their authors. Reading found [A1740](bugs/bug-a1740-halving-among-invented-versions.md).
All runs were on four cores of a very busy machine, so their times are rough.

## Pacing did not stall writes

Syncs wait once more than eight layers wait for the index. Pebble stalls at 256 MiB of write buffers, or when level 0 is 1,000 deep. Rests end long before those two: at four buffers, or a depth of 14.

A disk in memory was given random keys and bulk rows as fast as it would take them, for 30 s. The three builds ran side by side, twice.

| | Keys a second | Longest commit and sync, ms | Most layers | Deepest level 0 | Most MiB of buffers |
|---|---|---|---|---|---|
| No pacing | 117,000; 152,000 | 132; 125 | 2; 3 | 30; 28 | 15; 14 |
| The early form, which paced awaited flushes too | 132,000; 164,000 | 122; 122 | 5; 3 | 36; 37 | 16; 20 |
| As it is | 127,000; 163,000 | 122; 88 | 3; 3 | 29; 31 | 16; 16 |

No sync waited for the index. In the early form one could have, since layers pile up behind an awaited flush. `TestAFlushThatIsWaitedForDoesNotRest` now guards against that.
**The collapse after 28 s is still unexplained,** and these runs say nothing of a slow device.

## A starved union's troubles do not come from the new ticks

Four servers with 2,000 shards got 400 inserts a second. For 30 or 60 s each was frozen for 0.3 to 3 s at a time, and ran for 0.05 to 1 s in between. Each row is one run.

| Build | Cores | After the last freeze |
|---|---|---|
| With the new ticks | Shared with the next row | No shard served after 112 s |
| Without them | | None after 97 s |
| With them | Shared with the next row | 23 shards served after 79 s |
| 05762c7a | | 3 after 82 s |
| With them | No second union | All calls were answered again after about 35 s, and all shards were home after 72 s |

**So a union with little to spare can stay down after the cause has gone,** as it could before. In the third and fourth rows it had answered every call until the freezes.
When we looked, a server of a stuck union was getting a sixth to a third of a core. Other work on those cores varied, so we cannot say how much room it needs.
In one short profile a fifth of that time went to statuses, mostly to reading the tails of stopped shards. None of this is mended.

## What held

No answer was wrong in these runs, and every server ended as trusted.

- **Mixed builds.** Three servers began as 05762c7a, with `--memory-mib 448`, values of 8 KB and a watcher. Two were killed and upgraded. The fourth's clock was set off by 30 ms, −70 ms, 2 s, −2 s and an hour.
  All four were then killed together, and one went back to the old build. All keys were read back, and the largest server had 286 MiB. Some calls timed out around that kill, as they do with the old build alone.
- **A full disk.** A server with 100 MiB of tmpfs stopped and said why. Given room, it came home, and no call of the load failed. In one run of two, 32 of the final reads failed and so checked nothing.
  We did not learn why. The same befell 54 reads of 05762c7a, with no full disk.

**Not tried:** a full ext4, a real power failure in a reserved file, and lies or forks on real processes.
