# A3503: a header was not written back as it was read

> **Current.** Fixed. It was one more case of [A1542](bug-a1542-states-that-no-ledger-gives.md).

**Found by** `TestNoFalseStateFramesAServerAmidAmendments`, at seed 7960, among 4,000 further tries. It was not shown on real processes.

**How it showed.** Two colluders' state has a header that names a restore, but no time at which its era opened. An honest server fills from it, passes a checkpoint and restarts. Its next vouch differs from a replay that starts at the first root.

**Cause.** The header's encoding leaves out its last fields if the ones before them are zero. A machine that runs on keeps them in memory, and one that opens the next root lacks them.

**Fix.** A header that does not encode to the bytes from which it was read is malformed, under all rules. No ledger leaves one, so no true result changes. Other items of the state were not reviewed for the same.

**Test.** `TestAHeaderThatIsNotWrittenBackAsItWasReadFramesNobody`.
