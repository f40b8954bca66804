# Journal

One file for each design decision: the problem, the options with their numbers and commits, and what we got wrong.
A figure is measured unless it is marked as arithmetic.

Entries keep the words of their day. A *fellow* is now a peer, a *prompt* a local event, an *exhibit* a proof node, a *full form* a self-contained segment, the *lobby*
the admission queue, a *crowd* a proposal queue, a *hail* and a *voucher* a join request and grant, a *beat* the batch interval, and package `thrift` is `tuning`.

**Accountability**

- [verify-then-act.md](verify-then-act.md): how the first design failed, the second, and what that costs.
- [receipts-after-moves.md](receipts-after-moves.md): confirming a receipt that no stream leads to any more.
- [upgrades.md](upgrades.md): switching the rules of a running union, and changing its firms.
- [third-signature.md](third-signature.md): why a move needs a third server's signature.
- [coming-back.md](coming-back.md): a firm returns at peak load: skip first, backfill later, and the numbers.
- [catching-up-again.md](catching-up-again.md): a witness that is behind, now that its replica waits for it.
- [who-audits.md](who-audits.md): replicas as witnesses, and a feed of inputs.
- [replayable-raft.md](replayable-raft.md): etcd's Raft as a pure function with checkpoints.
- [catching-up.md](catching-up.md): what that costs on a busy machine, and the cheaper remedies that now come first.
- [abusing-moves.md](abusing-moves.md): what rogues could do with amendments and moves.
- [gossip.md](gossip.md): who hears of suspicions and proofs in a large union.

**The store**

- [vouchers.md](vouchers.md): restarts, old disks and floors.
- [two-hops.md](two-hops.md): receipts straight from the follower, which were faster and broke two promises.
- [farewell.md](farewell.md): a planned stop needs one grant.
- [at-most-once.md](at-most-once.md): sessions for signed writes.
- [state-trie.md](state-trie.md): state roots, their storage, and snapshots.
- [history.md](history.md): versions that outlive the logs, and the writes that a fork discards.
- [trie-shape.md](trie-shape.md): fanout, leaf size and the distance between roots.
- [one-log.md](one-log.md): Pebble's log as the only one, since replaced by
- [own-log.md](own-log.md): a log of our own, so that bytes reach the disk once.
- [beyond-memory.md](beyond-memory.md): reading ahead, caches, and the space and time that storage takes.
- [placement.md](placement.md): which servers hold a shard.
- [scatter.md](scatter.md): few peers against many.
- [amendments.md](amendments.md): changing members, keys and homes without a master.
- [moving-seats.md](moving-seats.md): refilling a seat, and how a replay knows the charter.
- [one-follower.md](one-follower.md): a read's quorum round, and replaying less.
- [connections.md](connections.md): the transport.
- [gateway.md](gateway.md): etcd's API and HTTP.
- [any-txn.md](any-txn.md): every Txn on one key from one condition, and what other people's clients do.
- [keeping-receipts.md](keeping-receipts.md): receipts and confirmation for every caller.
- [export.md](export.md): reading a whole shard while it changes, and importing with history.
- [gateway-cost.md](gateway-cost.md): where a gateway's processor time goes.
- [client-cost.md](client-cost.md): the Go client under load, and what it adds to the slowest percentile.
- [console.md](console.md): the console, polling, metrics and the OpenAPI file.

**Checking and measuring**

- [lab.md](lab.md): faults, load and histories on real processes.
- [chaos.md](chaos.md): random faults and hostile input on real processes, and what they found.
- [blackbox.md](blackbox.md): checking the promises from outside, on one machine and on eight.
- [deploying.md](deploying.md): trying the systemd units and the dashboard, and what is still untried.
- [rogues.md](rogues.md): how rogues cheat, and how fast they are caught.
- [simulator.md](simulator.md): the deterministic simulator, and what it found.
- [oracle.md](oracle.md): judging runs by their outcome, and a rogue that follows no script.
- [replaced-tests.md](replaced-tests.md): which tests the second design replaced, and what holds their promises now.
- [comparisons.md](comparisons.md): measuring against etcd, and against no accountability.
- [baseline.md](baseline.md): the figures that later versions are measured against.
- [when-to-seal.md](when-to-seal.md): spacing seals, the cost of a frame, and idle servers.
- [beats.md](beats.md): reading all connections at once, and not as frames come.
- [cheaper-steps.md](cheaper-steps.md): memory, prefetching and other attempts on the cost of a step.
- [overload.md](overload.md): refusing early, fair shares, and keeping the audit level.
- [ten-minutes.md](ten-minutes.md): long runs, and shards that all did their chores at once.

**Superseded: mechanisms of the first design**

- [one-remedy.md](one-remedy.md): the full form, whatever has stopped an audit.
- [stamps.md](stamps.md): a wiped or new witness does not replay what others have.
- [waiting.md](waiting.md): authenticators that wait to be compared while their witness restarts.
- [lost-logs.md](lost-logs.md): admissions of loss, and restarts from invented disks.
- [testimony.md](testimony.md): keeping what bears out a lost log when a second disk follows the first.
- [choosing-a-position.md](choosing-a-position.md): the escapes that a review found.
- [agreement.md](agreement.md): attacks on founding a stream by agreement, and on skipping released history.
- [second-opinion.md](second-opinion.md): how a witness with no records keeps from being given invented ones.
