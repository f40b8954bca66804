# L1002 and L1004: `status` advised giving up writes that sound disks held

> **Current.** Both are fixed.

The simulator's firms work out a `recover` from the oracle, so only a few scenes had tried the product's own advice. A script made random outages under writes, destroyed two members' disks,
started everything else, and signed the first thing that `status` said. It lost acknowledged writes in 15 of 800 seeds.

**L1002.** A server showed its base once each source had failed it once, or at once if it had just started and not yet heard of the newest epoch. Ten seconds later the advice lost nothing, in all 15.
If that server was cut off from the one with the later ledger, the advice stood for as long as the cut, and the commands would publish it.
The first mend waited until neither disk had changed for 3 s. That was a guess: a stand-in that answered pings, and whose supplies were lost, was given up after 15 s.

The rule now has no clock. While a shard lacks its records, a server that gets no further *gleans*: it asks each other server for its receipt, its tail and the start of the gap, in one go.
Each answer has a stamp of the supplier's copy, which a refusal or a time-out lacks. Advice waits until the best disk, and each member that lacks the base, has had full and fruitless answers
from every server whose ledger goes further, under the stamp which that server still reports. That replaced the timer, and three special cases of the filler.

Run for 1,800 seeds, the script then found two more causes, in 6 seeds, which the 3 s had mostly hidden. A tail counts only once a member has given up on the base, so advice now waits for one that still seeks it.
And a stand-in was a survivor only while some disk said that it had caught up, which lapses. It is now one if a disk has the records at its newest receipt.
Tests: `TestLongFirstAdviceLosesNothingAfterRandomOutages`, `TestNoWriteIsGivenUpWhileItsServerIsSlowToSupplyIt`, `TestAdviceThatASlowSupplyHasOvertakenIsRefused`, `TestAHomeServerThatHasCaughtUpAsksEveryFormerStandIn`, `TestNoWriteIsGivenUpJustAfterItsServerHasReturned`, `TestNoWriteIsGivenUpWhileItsServerIsCutOffFromTheRecords`.

**L1004.** A copy kept the first receipt for each checkpoint. A server that stood in twice under one checkpoint dropped the receipt at which its second turn began, and nobody else had stored it.
The member before it had the entries up to there, set aside, and could never learn that they were final. A copy now keeps the receipt at which a stretch begins.
Test: `TestAStandInKeepsTheReceiptAtWhichEachTurnBegins`.

Two other rules with no clock were rejected:

| Wait | Why not |
|---|---|
| While any ledger goes further | One often does for good, for those harmless reasons or beyond a true gap. The operator would then have to guess, with a new flag, since `--gone` evicts a member |
| While another disk has the next entry as final | It misses tails, which hold the last acknowledged writes |
