# L3323: an era began beside a better disk, if the council had its proposal already

> **Current.** Fixed, at the second attempt, but for a stand-in that starts as the decision comes. `TestNoLateEraBeginsBesideAStandInsLedger` is marked.

**Found by** an independent, model-run test of the fixes to restores, at 8cab768e.

**How it showed.** The council lost its quorum just as the named servers proposed an empty era. A backup with every key started, and `status` said that the restore waited for it.
When the quorum returned, the era began: in 3 runs of 3.

**Cause.** [The census](../one-rule-for-disks.md) stops the servers from repeating the proposal, but the councillors keep it.

**The first attempt.** Councillors dropped a new era's proposal that had not been repeated for 5 s. The era still began in 1 run of 3, most likely as the proposal was in a block by then.
We argued that no fix could be whole, since a block cannot be recalled. That is true, and beside the point: an era costs nothing until it serves.

**Fix.** Each member of the era's first epoch takes one more census. Until that is clear it neither vouches nor closes the epoch, also after a restart (`internal/member/opening.go`).
While a member says so, a disk with more than the base outranks the era, frozen or not, and `charter disks` advises a second `recover` from it (`internal/ranking/unopened.go`).
A member that hears of that one counts as lost. So it cannot void it, and no lease is waited out.
If the council is lost meanwhile, `charter succeed` too begins from the better disk, unless some disk shows that the era has served.

| Option | Why not |
|---|---|
| Give the seat up for good if any server is awaited as the decision comes | A server that is merely starting would cost an amendment. A member that was down has awaited nobody |
| Skip the round if the last one is fresh | It leaves a window, and a path that only disasters within disasters would test |

**Cost.** A restore serves one round later: a round trip, or up to 3.5 s if some server is down.

**What remains.** A disk that starts after that round is too late, as any is once the shard serves. So is a stand-in's ledger that nobody has fetched by the decision, as it is no base by itself. Such a copy freezes, and `status` says so.
Two members that run 13fd760d go on without the third.

**Tests.** `TestNoEraBeginsOnAProposalFromBeforeABetterDiskStarted` mixes in restarts and amendments. There are also `TestNoLateEraBeginsBesideABackupOfAShorterBranch` and `TestALateEraBeginsOnceTheBetterDiskIsEvictedOrLongSilent`.
On real processes the late decision came in 2 runs of 2, and all 20 keys were served.
