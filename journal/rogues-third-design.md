# Rogues for the third design

> **Current.**

**Problem.** The old rogues changed the reference's outputs and resealed Raft's parcels. The new core has neither, and has new things to lie about: closings, complaints, stand-ins and the council.

| Option | Why, or why not |
|---|---|
| Switches in the server | Puts lies in the product |
| A second server that only lies | Must be kept in step with the first, and is too crude to reach a closing |
| Resealing frames as they leave | Every lie would also fork the chain of seals, so the other proofs would go untested |
| **The real Node, with its outbox, host and input wrapped** | One hook, `Setup.Interpose`. A lie is addressed to the rogue itself, and so gets the Node's own next seal |

Only the last was built.

**Results,** on five firms and five shards under load, with four unions on four busy cores. Each provable lie reached every gateway as a proof in 0.5 to 2 s. No history failed the check. Three faults were found:
[H440](bugs/bug-h440-leader-spoils-writes.md), [H441](bugs/bug-h441-feigned-stop.md) and [A442](bugs/bug-a442-stray-hides-the-other-side.md). The floods found [H443](bugs/bug-h443-large-reads-through-a-follower.md).

**Wrong guesses.**

- `no-quorum-round` first repeated a true result after its epoch had ended. That is a valid receipt, and nobody hands it in. It now answers from a new entry.
- `fork-offset` was first convicted of a short base, which its Node signed unasked. That hid A442. The forks now sign no successor.
- The test of `lying-supplier` first wiped a follower while the rogue led and lied. In one run of two the shard then stayed down for the 30 s that it waited: the rogue was one of only two closers, and the other got no signature from it.
  The rule for closing allows no mend but `recover`. The rogue now lies before that closing and during the fill, but not in between.
- `heavy-offers` and `endless-ledger` were meant to exhaust a server of 512 MiB with 48 shards. It peaked at 348 and 249 MiB. But their bounds, 32 and 128 MiB, are still for each shard and not for the server.

**Not played.** Two members that collude, and a councillor that signs two votes.
