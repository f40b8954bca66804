# Tests that fail by chance

> **Current.**

**The problem.** A CI run was refused for two tests that took it for granted that a shard's seats stay at home. CI's host withholds up to half of its processor time, and its disk stalls. Members then rightly replace a server that the test has not touched.

## How such tests were found

To repeat the tests on crowded cores [had found little](tests-on-two-cores.md). So a copy of the product was patched to take its rare ways often.

| Patch | Found |
|---|---|
| One sync in a hundred sleeps for up to 2 s, and all disks stall together now and then | Three tests of `backup` in one round, and `TestARunningUnion`. A fourth of `backup` failed with no patch, on a crowded disk |
| Two snapshots in three go to a vote, and two gets in three are ordered, as when a member is late | `TestAReceiptIsWithheldOnlyIfItShowsAHiddenRecord`, beside the known `TestEtcdsAPIGivesAReceiptWhenAsked` |

The tests of `backup` destroy the disks of the home servers, and wait for the advice that fits. Where a stand-in had been seated meanwhile, it was a survivor, and the advice was rightly another.

## Keeping seats where a test has put them

| Option | Verdict |
|---|---|
| Wait for home once more before each fault | A seat can move after any wait. Several tests had already been mended so, one at a time |
| Set the scene again if a seat has moved | A retry in each of some thirty tests, and none in the next one that is written |
| Lose the complaints on their way | They are signed, and a member counts its own |
| Call `Peers.Wake` at each tick | It stops time-outs, but not the grounds of stalls and lag |
| Tell members which servers are sound | Chosen: `member.Server.IsSound`, which the program leaves nil |

In a union that runs in the test's process, `labtest` calls a server sound until the test stops it. A proof or an eviction still costs it its seats. Once a test loses frames, no server is sound, so no fault that a test plays is hidden.

**The cost.** Those tests no longer meet changes of epoch by accident, which once found [a real bug](bugs/bug-a4100-first-root-of-an-epoch.md). The simulator, the unions of real processes and `blackbox` still do, and only they ever tested the replacement of a slow server.

## Other causes

- **`TestToolsLockAndLease` said "failed to revoke lease".** It gave `etcdctl` a minute by the environment. But version 3.4 sets a command's deadline before it reads that, so the limit was 5 s. Against a silent port, a variable of 1 s took 5.1 s, and the flag 1.1 s. The first guess, a revoke that is repeated and finds its lease gone, was wrong.
- **`TestLongRestore` ran out of its step's two minutes** with the first patch. It read thousands of keys one after another, and each get waits for a sync. A slow disk also gave the load longer to write them. It now reads 32 at once, and passed with that patch in 72 s in all.
- **A stand-in in the tests of `backup` fetched the records twice running,** and its scene allowed for once. With syncs that stall for up to 2 s it was seen without the mark of a stand-in at 2 seatings in about 100. In the one that was traced, it had found no line-up that would do for over a time-out. Why it found none was not traced.
- **`TestLongRolling` failed once with that patch, and is unchanged.** Each step waits until all ten shards are home at once, which need not happen while some server keeps stalling.

## How crowded CI is

Under the race detector a nearly idle union took about 0.8 of a core, over three times what it takes without. The profile is flat, so to leave the cryptography uninstrumented would gain little.
While the host withheld half of seven cores, short tests took 4 s alone and 16 s four at once. With twelve at once, servers lost the union's time and calls ran out of their minute.
With eight packages at once, CI could come near that. `TestRogues`, which judges promises of 5 and 10 s, failed twice on such crowded cores, with the stalls of the first patch.

So the race stage now runs four packages at once on 32 cores, and the searches of the model have left it for the idle cores. In the test and race stages, the unions of rogues and attackers have the machine to themselves. In the test stage, so do the packages that only compute.
With twenty other unions on its seven cores, `TestAnAuditOfATruncatedLedgerIsClean` also ran out of time under the race detector, as its servers kept losing the union's time.
Every test still runs, with the same limits. A union that is starved still fails, which is [a known bug](bugs/bug-k19-starved-unions-keep-changing.md).
