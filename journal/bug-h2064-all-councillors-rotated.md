# H2064: rotating all councillors' keys together leaves no council

> **Current.** Open. Found by an independent, model-run test of amendments, upgrades and imports.

One amendment gives every councillor a new key at its old address, and the firms switch at the same moment. All run, and none votes. With three seconds between the firms, all is well.
The table of epochs is only in the old directories, and a new councillor waits for the old ones to hand it on. The likely mend is to refuse such an amendment, as for servers.

Test: `TestACouncilOutlivesTheRotationOfAllItsKeysInPlace`, which is marked.
