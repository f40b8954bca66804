# C2060: one councillor crashed honest ones, which could not start again

> **Current.**

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A proposer gave two councillors of eight a twin of its block: once with two more bytes, and once with another round in its last commit. Both panicked, and again at every start. The council had no quorum.

**Cause.** A block's hash in CometBFT does not cover all its bytes. The library keeps an invalid proposal, and compares only hashes when votes come. Its write-ahead log then replays the same.

**Fix.** `comet/screen.go` assembles every block beside the library, and withholds the part that would complete one which is invalid or not canonical.
Two blocks that pass cannot share a hash: a valid commit's signatures fix what the hash leaves out, and the first block's commit, which has none, must be empty.
If replaying the log panics all the same, the councillor records that it gives up its last height, drops the log, and starts.

We weighed three places for the check. `ProcessProposal` is too late, as the library keeps a block that it has voted against. To change its state from a callback would race with its readers.
To hold all parts back until a block is whole would stop their relay meanwhile. So parts pass as they come, and only the last waits.

**Cost.** Each block is hashed and validated once more, and held twice until it is whole. A councillor that has given up a height does not vote until the others have decided it.
While over a third of the councillors still run 13fd760d, they can be crashed as before, or can carry a twin, so that an upgraded one restarts or must fetch the table.

**Tests.** `TestATwinOfABlockStopsNobody`, `TestACouncillorWhoseLogCannotBeReplayedStartsAndVotesAgain`.
