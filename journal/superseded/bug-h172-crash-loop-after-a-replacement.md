# H172: once a dead holder was replaced, a crash loop kept another out

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is [H5](bug-h5-waiver-after-a-crash-loop.md) with the restarts after the replacement.

**How it showed.** On real processes, with no rogue. A holder died, and was replaced. Another was then restarted over 256 times within `grace`, and never joined again. If both had been, the shard answered nothing, and `status` did not name the dead server.
A tester of crashes and restarts found it after a move. A tester of [L97](bug-l97-waiver-forgets-a-witness.md) found that its fix had brought the same to waivers.

**Cause.** A verified log takes 256 runs, and dropped none that the dead server had yet to compare. And at each restart the two witnesses inherited from each other, which made every newer run wait for that server too.

**Fix.** A run that only former witnesses hold up goes to the shelf (`internal/witness/shelving.go`) whole, however much is there, up to 128 runs. Inheriting makes no later stream wait than the one that is handed over.
So only the runs from before the replacement are shelved, and nothing that a former witness could compare is dropped.

To shelve only as much as after `grace` was tried first. A rogue then had a fork go unproven within minutes, by 80 restarts before it and 260 after.

**Tests.** `TestLongReplicaJoinsAfterAMoveAndACrashLoop` and `TestLongReplicaJoinsAfterAWaiverAndACrashLoop` fail without the fix. `TestLongForkIsNotCrowdedOutOnceItsWitnessIsReplaced` fails with that first try.

**Cost.** Those runs are kept until the former witness returns or is evicted, where most had gone after `grace`.

**Where it stops.** If over 128 runs already waited for the dead server when its seat moved, the verified log could still fill. [H207](bug-h207-shelf-too-small-for-a-former-witness.md) has since made room for them all.

**Attacked since.** On real processes: both stayers were killed 290 times after a move, the dead server then returned, and both were killed again. The shard confirmed writes each time, and nobody was suspected. The shelf was attacked with a rogue by reading only.
