# K33, K39, K42 and K43: tests that were eased, or failed now and then

> **Current.** K43 and the model's part of K42 are restored, and K33 as far as it can be. K39 has no known cause.

A model-run review of the project's record found them at 13fd760d.

## K33: a rogue beside a wiped member

Three tests had demanded service there, and were changed when they failed. That demand cannot come back whole. The rogue is one of only two closers, and the model's `two-faults-halt` has the stall. [No fix is possible](no-fix-arguments.md) with three copies (K20).

But the change gave up more than that. No test demanded service while the rogue lies throughout and yet has nothing to withhold from the other closer.
`TestARogueThatStillClosesStopsNoShardBesideALostDisk` now does, for `lying-supplier` and `false-full`, as leader and as follower. It passed 20 seeds of each. `TestALyingSupplierBesideALostDiskCostsARecoverAndNoWrite` has the other case.

## K39: three failures on a crowded machine

We ran two of the tests 15 times each, on three cores that also ran one or two searches and the compiler. None failed, and none was changed.

| Test | Its limit | Seen |
|---|---|---|
| `TestRogues/lie-then-wipe` | A proof at every gateway in 5 s | 0.9 to 2.0 s |
| `TestLongRogues/heavy-offers` | No call takes 10 s | The longest took 0.7 to 2.3 s |

Gateways ask one server for evidence each second, and the silent rogue has its turn, which by our reading explains the first figure. We found no timer of several seconds on that path.
A stall of the shared disk or host would break either limit, but that is a guess. The simulator holds the same lie to 5 s on its own clock, in `TestAMemberThatLiesInADirectReadIsProvenWithinFiveSeconds`.
The third failure, an audit with no excerpt, was not tried again. [H902](bugs/bug-h902-witness-makes-up-for-a-pause.md) remains only its likely cause.

## K42: two searches, and the auditor's lines

The two searches do end, and have their first bounds again. They run with `-huge`.

| Scenario | States | Time on one core | Attacks |
|---|--:|--:|--:|
| `ordered-three-epochs` | 44,725,721 | 454 s | 0 |
| `fork-three-epochs` | 49,210,444 | 507 s | 0 |

The cap of 8,000 lines cannot be restored. An auditor trusts about 10,400, and the code of every earlier version of the rules must stay so that old evidence verifies. [The largest cut that is left](what-an-auditor-trusts.md) would save some 400.

## K43: `endless-ledger` reaches only some shards

A rogue on real processes cannot have all of a server's shards closing at one moment. So `TestOneSourceFillsNoMoreThanItsBoundInAllShardsTogether` gives that load to a server's fetches directly: 256 shards are each supplied a ledger that never ends.
Together they hold at most 128 MiB, and an honest source still gets through. With a bound for each shard alone they held 7,172 MiB. It counts bytes of entries, and `TestLongHoardsInEveryShardAtOnce` still measures the process.
