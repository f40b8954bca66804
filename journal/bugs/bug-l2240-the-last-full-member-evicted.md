# L2240: a shard's last full member was evicted

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

Beside a dead member and a stand-in, the firms evicted the one full member. Nobody asks an evicted server, so the tools then advised to empty the shard.
The council counts members that could close the epoch, and cannot know who has the records.

[The check of evictions](bug-k2-evictions-lose-versions.md) refuses this, and gateways now make it too. Once `--gone` has overridden it, the advice still takes that disk for lost.

Test: `TestTheLastFullMemberIsNotEvicted`.
