# W2042: histories were cut while seats moved

> **Current.** Fixed. Found by an independent, model-run test of amendments, upgrades and imports.

While all three seats of a shard moved, an export had 288 of 640 versions, and exited with 0.
A server took its home seat once it had the records, so all three members could lack the old versions. The client took their three denials for expiry, though each said that it was not whole.

A history now ends only on the word of two whole members, and is otherwise refused. That also covers a client that loses its right to read midway.
And a server that lacks versions does not say that it has caught up while it could displace a whole member of a shard that works.
We put that in the newcomer and not in the members' policy: members of two releases would choose differently, and complain of each other. A rogue could lie either way.

A move takes as long as before, but seats change at its end. While two members are filling, a history that reaches expired versions is refused.

Tests: `TestMembersThatAreFillingDoNotEndAHistory` and `TestAShardThatWorksGivesUpAWholeMemberOnlyForAnother`.
