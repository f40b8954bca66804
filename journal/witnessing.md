# Proofs, challenges and suspicion in the third design

> **Current.**

## The problem
A member that saw a peer contradict it only shunned that peer. Nobody else learnt of it, a lie to a client failed decoding and was dropped, and a
machine that was resumed from a snapshot of its memory forked. The builders of proofs had never met a real store.

## Decisions
**One docket for servers and clients.** It replaces the tracker of the second design, which also carried amendments, moves and audits. Evidence is pulled by topic, and every
bound is for a firm, so a rogue uses up only its own firm's share. We considered asking one source at a time for a topic. A rogue that lists it first and never sends it would then
starve the rest, so each firm is asked apart, at the price of up to one copy from each.

**Replays run on the server's goroutine.** The store's nodes belong to it. Workers check the clients' signatures first, and give the verdict afterwards. The rest is paced at a fifth
of the goroutine's time, but one replay is not interrupted. The longest that a full segment takes was not measured. Most vouches need no replay, as the server's own is in its log.

**A summons names no request.** PeerReview's send challenge forces a server to log an input. Here the only answer that shows service is a receipt, which takes all three members and
shows a key. An honest leader with no peers could not give one. So a summons demands only an acknowledgement, and the followers deal with a censor. One that answers is not suspected.

**Who is owed a ledger goes by the charter alone.** If it went by epochs, the accused and the challenger could disagree, and an honest server would be suspected.

**A server that has deleted its copy holds no receipt of a later epoch,** which the first form of that answer needed. It keeps the certified epoch, so its acknowledgement may carry that.

**A resumed machine.** Hypervisors have no common place for a generation id, so the operator names a file. The tests run one deterministic server twice, and take the shorter run
as the snapshot. No real hypervisor was tried, and no test steps the clock. Peers kept the seal of the last ping, so a resumed server's first ping would have erased the sign. They now keep the highest.

## Figures
`ledgerwatch-lab bench --rate 3000 --duration 10s --keys 5000`, 8 servers and 64 shards on three shared cores, one run: audit traffic is 0.8% of data traffic, or 5.5 KB a second for a server.
The authenticators on the data path are counted apart, and add 93%.

## Wrong guesses
- A test expected a wiped server to admit a loss. It had fetched the ledger again before the challenge came, and answered truly. The test now uses an entry that no peer has.
- Home servers passed each challenge to each other, so two of them could have handed a settled one back and forth for ever. That was found by reading, not in a run.
