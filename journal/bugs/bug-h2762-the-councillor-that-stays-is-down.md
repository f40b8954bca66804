# H2762: rotating all councillors in place, but for one that was down, left no council

> **Current.** Fixed.

**Found by** an independent, model-run test of proofs and the council, at e2e232e6. It is a rest of H2064.

**How it showed.** Three of four were rotated with `--accept-pause` while the fourth was stopped. Then all four ran, and none voted.

**Cause.** The check was content with any councillor that keeps its address. This one had missed the last block, so only the retired directories had the newest table.

**Fix.** The commands count only a councillor that answers [and votes](bug-h2920-a-councillor-that-does-not-vote.md), and `--accept-pause` does not override that. If it fails between the check and the block, the newest table is still only in the retired directories, so keep those.
`status` then says to start one of them. On real processes, the council voted within seconds of that.

**Tests.** `TestCouncillorsAreNotRotatedPastOneThatIsAway` and `TestStatusNamesTheRetiredCouncillorsThatAloneHaveTheTable`.
