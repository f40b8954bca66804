# H4200: a gateway refused a healthy shard for good

> **Current.**

Among 1,000 servers on full machines, where shards changed epoch every few seconds, one gateway said that two members had denied entry 106 of a shard. It refused that shard from then on, and asked for a `recover`.

Nothing was lost. The bases on the seven servers that had known the shard all agreed, and only rose: 87 at epoch 7, 108 at epoch 8, and 113 at epoch 9.

The gateway had asked the members for the base of an epoch long past, since its mark was of the one before that. A direct read that was still under way then raised the mark to entry 106. The true answers to the old question were held against the new mark.

Ordered answers were already ignored while such a question is open. Direct reads now are too, and take the ordered path. We first took the cause for a late receipt, and a test of that passed with no mend.

`TestALateDirectReadRaisesNoAlarmWhileMembersAreAskedAboutAnOldEpoch` gives the same message without the mend. 63a61d31 has the same code.
