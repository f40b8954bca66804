# C403 and H404: what the last sweep of the simulator found

> **Current.** Both are open, and neither is diagnosed.

Three of 4,500 seeds broke a promise. None lost a write or gave a wrong answer.

- **C403:** in two seeds with disasters, a joining member's ledger did not end at its epoch's base, so it stopped its process. Test: `TestAJoiningMemberOpensAtItsBase`.
- **H404:** in one seed with bad disks, a shard stayed in epoch 1 and never served. Test: `TestAShardServesAfterLostDisksInItsFirstEpoch`.
