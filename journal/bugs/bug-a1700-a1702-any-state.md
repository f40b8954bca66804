# A1700 to A1702: false states, tried by chance

> **Current.** Fixed. The class is tested, not proven closed.

[A1542](bug-a1542-states-that-no-ledger-gives.md) mended six false states one by one. `TestNoStateFramesOrFailsTheServerThatFillsFromIt` now makes them at random. It edits each kind of item in a true state,
and invents chains of versions from true ones, future ones included. An empty or old copy fills from that, or gives the fill up. It then runs on, restarts and frees garbage. After each entry the verifier's own code disputes
its vouch, its answers and each line of its claims. Run it with `-rapid.checks 10000` after adding a short cut: at 300 tries, two runs of nine missed all of these.

| | The colluders' state | The honest server said | Now |
|---|---|---|---|
| A1700 | Queues a record as if it were a memo, so the reference removes it a day later, with no change to show | That the key exists | That outcome is unsound, and an unsound one is a breach even if it has no changes |
| A1701 | Has an old version that replaces a write yet to come. They supply it once that has run | After expiry, that the key is absent | See below |
| A1702 | Is never finished. They then supply the true ledger, and the copy gives up the fill but keeps its versions | An invented change, or that a key is absent | See below |

**The rule** for the last two: above one revision, `fetchedClock`, a copy knows versions only from entries that it has run. That covered the versions which it fetched, but not those which it was told were replaced.
And it was held against the clock of a state only when a fill ended. Now both raise it, a fill that is given up is held against the copy's own clock, and a version that the copy has run replaces any that was fetched in its place.

**The price.** A copy that gives up a fill, even a true one, declines claims below the newest version that the fill brought.

**Not built.** To check the whole state when a fill ends would not have helped: A1701's versions come later, and A1702's fill never ends.

**How often it notices (K34).** With each fix taken out in turn, 4 of 2,500 tries met A1700, so a run of a hundred nearly always misses that. `TestTheFalseStatesThatOnceFramedAServerDoSoNoMore` pins three tries for each bug, and each was seen to fail without its fix.
Draw them again if the steps change. K11's guards now also stop those for A1701 and A1702, which fail only without both. Their own tests fail without the first fix alone. The test now also tries rules 4, and one false fill after another: 5,500 tries under rules 1 and 6,000 under rules 4 framed nobody.

**Not tried by the test.** The member's own use of the store, states of over a few dozen items, and the trie's own nodes. [A later search](bug-a1542-states-that-no-ledger-gives.md#trying-to-close-the-class) added amendments and eras. A1701 and one case of A1702 were found by reading.

**Tests.** Also `TestARecordThatIsQueuedAsAMemoFramesNobody`, `TestAnOldVersionThatReplacesALaterWriteFramesNobody` and `TestAFalseFillThatIsGivenUpFramesNobody`.
`TestAVersionThatIsDueToExpireDuringAFillFramesNobody` is for the one guard of A1542 that had none.
