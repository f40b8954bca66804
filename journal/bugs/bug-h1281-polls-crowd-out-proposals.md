# H1281: polls used up a firm's allowance at the councillors

> **Current.**

**How it showed.** By arithmetic, and then in a test of four firms, 1,000 servers and 10,000 shards. After a second's ordinary polls, every councillor dropped a valid proposal.

**The cause.** After any new block, each poll searched the whole table, and its firm paid for that. So the cost was servers times shards, just when epochs were changing.

**The mend.** The table is also kept in order of height. A poll looks at the rows that are new to it, and pays for those.

**Test.** `TestThePollsOfAThousandServersLeaveRoomForTheirProposals`.
