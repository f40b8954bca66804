# H960: a silent member was asked for records because it was draining

> **Current.**

A server whose shard lacks its records also asks servers that are being drained, as one may have the last copy. It did so even if such a server was a member, and known to be silent.
Each of those fetches waited 3.5 s. With two members gone for good, `status` then advised no `recover` in the 35 s that the test allows.
A server that has a place in the shard is now asked only while it is heard.

`TestScatteredCopiesSurviveTwoLostDisks` found it, once shards were ticked at other moments.
