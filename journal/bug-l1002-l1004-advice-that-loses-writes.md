# L1002 and L1004: `status` advised giving up writes that sound disks held

> **Current.** L1004 is fixed. L1002 is narrowed, and still open.

The simulator's firms work out a `recover` from the oracle, so only a few scenes had tried the product's own advice. A script made random outages under writes, destroyed two members' disks,
started everything else, and signed the first thing that `status` said. It lost acknowledged writes in 15 of 800 seeds.

**L1002.** A server showed its base once each source had failed it once, or at once if it had just started and not yet heard of the newest epoch. Ten seconds later the advice lost nothing, in all 15.
If that server was cut off from the one with the later ledger, the advice stood for as long as the cut, and the commands would publish it.
Both the advice and its check now wait while another disk's ledger goes further, and either has changed in the last 3 s or the best does not hear the other. `--gone` passes over a disk, as before.
A home server that had caught up also stayed with one source for 8 s, so a longer tail could take most of a minute to arrive. While its shard lacks records, it now asks each in turn, four times a second.
Tests: `TestAHomeServerThatHasCaughtUpAsksEveryFormerStandIn`, `TestNoWriteIsGivenUpJustAfterItsServerHasReturned`, `TestNoWriteIsGivenUpWhileItsServerIsCutOffFromTheRecords`.

**L1004.** A copy kept the first receipt for each checkpoint. A server that stood in twice under one checkpoint dropped the receipt at which its second turn began, and nobody else had stored it.
The member before it had the entries up to there, set aside, and could never learn that they were final. A copy now keeps the receipt at which a stretch begins.
Test: `TestAStandInKeepsTheReceiptAtWhichEachTurnBegins`.

**The limit.** Three seconds are a guess. With longer outages, 1 of 450 further seeds still had lossy advice that improved within ten seconds, and none lost a write after that.
Approving or publishing advice that has been overtaken is refused.
A script shows the limit: a stand-in answers pings, but what it supplies is lost. Lossy advice comes after about 15 s.
Tests: `TestNoWriteIsGivenUpWhileItsServerIsSlowToSupplyIt`, which is expected to fail, and `TestAdviceThatASlowSupplyHasOvertakenIsRefused`. That one seed was not traced, so its cause may be another.
`charter disks` now shows whose ledger goes further, so that an operator knows where to look. That may also be only an epoch's empty first entry, or a write that nobody acknowledged.

Three rules with no clock were weighed, and none was built:

| Wait | Why not yet |
|---|---|
| While any ledger goes further | One often does for good, for those harmless reasons or beyond a true gap. The operator would then have to guess, with a new flag, since `--gone` evicts a member |
| While another disk has the next entry as final | It misses tails, which hold the last acknowledged writes |
| Until each such server has answered that it has no more | This is the right rule. But the filler counts a time-out and an empty answer alike, asks four kinds of question in turn, and can use one source's entries only after another's receipt. A slip would withhold all advice |
