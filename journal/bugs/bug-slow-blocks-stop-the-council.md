# One councillor kept the council from deciding

> **Current.**

An independent, model-run test found this (`slow-blocks-stop-the-council`). As each honest round began, one councillor of eight completed an invalid block of two million empty transactions at two others. It took them a second to check, so they missed the true proposal. For 73 s no server could be replaced. A valid block of that shape was decided, and took 800 MB of each councillor.

The screen took parts of any block from anyone, and decoded the whole under a lock that all links share. A link's budget was in bytes, and not in work. These are the ways in which a councillor gives the others work, and the bound on each:

| Input | Bound |
|---|---|
| Parts of a block | Taken only for the block that the round's proposer has signed for, or that the library waits for. Each block has its own lock |
| A whole block | All but its first transaction must fit in 1 KiB and 128 bytes for each councillor. That is read off three lengths, before anything is decoded |
| Votes and proposals, whose signatures the library checks on its one goroutine | Ten for each councillor in a round, where the bytes allowed 60,000. A link that brings more starts afresh, at most four times a beat |
| Messages about a peer's state | They are handled on that link's own goroutine |

Two things went wrong at first.

- The library's `MaxCommitBytes` allows for signatures of over 3 kB, so a block of 2,000 transactions passed. The bound is now our own.
- A plain refusal could stop a council for good during the upgrade. Councillors of the previous release vote for such a block, and may lock on it. So a block that a quorum has voted for is checked whatever its shape. That cannot happen once a third have upgraded. It is argued, and not run.

Dropping the excess votes silently would be unsafe for progress, since the library never sends a vote twice on one link.

A term could also go on for ever while only the rogue's blocks were decided. It ends with the first honest block, so that went with this bug.

`TestABlockOfManyTransactionsIsNeverDecided`, `TestThePartsOfABlockThatNobodyHasProposedCostNothing` and `TestOneCouncillorHasFewVotesCheckedInARound` show it. In the script no put of 48 now fails, against 16. It costs one more check of a signature for each copy of a proposal.
