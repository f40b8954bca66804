# H1280: an outage had every server call every other

> **Current.**

**How it showed.** By reading the code, and then in a test of 120 dockets with 17 away: within 20 s a server had sent to all 119 others. With 1,000 servers that is a million TLS connections.
The first design had the same fault and [mended it](../superseded/gossip.md). The third lost that mend, and its test.

**The cause.** Every server delivered each overdue challenge that it heard of, and asked two more to relay it every 2 s, going round the whole union.

**The mend.** A server delivers others' challenges only if it is one of the accused's witnesses, who are three servers of each firm, or a candidate of the shard in question. Relays are taken from the witnesses.
Clients still deliver all, and proofs still reach everyone. With up to three servers in each firm nothing changes.

A server also began to ping any other that it had once failed to reach, and was pinged in return, for ever. Now a failed dial concerns only those that it watches already.

**Rejected.** A cap on the challenges that a server delivers for others: a rogue could fill it, and one cut link would then make a server suspect.

**Tests.** `TestAnOutageInALargeUnionConcernsOnlyAFewServers` and `TestAFailedDialMakesNoPeer`.
