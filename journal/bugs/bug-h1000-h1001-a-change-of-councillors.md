# H1000 and H1001: a change of councillors could stop the council for good

> **Current.** Fixed. Both were found by reading, and shown by tests.

**H1000.** One of four councillors is down while an amendment replaces another. The fourth keeps its endorsement back, so it alone has the block's certificate, and gives out only the certified amendment.
A crash at the wrong moment does the same. The one that returns now knows of newer councillors than the others' table has, and so refuses that table. Without its vote the block is never certified, and no shard changes its members again.
The amendment carried the missing certificate all along. A councillor now takes it from there, and one that is offered an old table sends its amendments back.
Test: `TestAnAmendmentThatOutrunsItsBlockStopsNobodyFromCatchingUp`.

**H1001.** Three things halt a councillor for good: a pair of rival certificates, a rival of one that it keeps, and a rival amendment. Only the first ignored retired councillors, whose keys need no longer be safe.
With those keys, and any amendment that the firms had signed and abandoned in their time, one client could force the union to found a successor, years later. All three now ask whether the signers are in force.
Test: `TestTheKeysOfRetiredCouncillorsHaltNobody`.

**A wrong guess.** CometBFT once took the lowest of three votes' times as a block's, with which one councillor of four could make every later block invalid. The release that we use takes the middle one, though it [still accepted the lowest](bug-l1244-a-backdated-block.md).
