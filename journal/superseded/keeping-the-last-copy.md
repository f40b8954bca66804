# Ask before erasing

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

A server gave up its copy of a shard on its own reading of old evidence: the charter said that it had no seat, or a replay said that a peer had a log. Both can be
out of date, and two servers could each rely on the other. L1, L2, L5, L6, L7, L9 and H2 all came from that.

## The rule

> A server gives up a copy only on the present word of the shard's holders. One that is asking, or is lost, old or outside, never says that it has the records.

The question and the answer are two unsigned frames with a nonce (`internal/server/keeping.go`). An answer counts for five seconds, and only within one unbroken spell of asking.
A server that has been answered was asking before the answer was given, so it says no to any later question. Of two honest servers, at most one can rely on the other.

| Who asks | It gives up its copy when |
|---|---|
| A holder whose disk is old | Each peer has the records, has lost nothing and waits to be filled, is shunned, or is seen to serve with the third and [has said nothing to the contrary](bug-l7b-kept-signatures-again.md). And one that has them is seen, by replay, to reach the asker's commit. It keeps [its old log](bug-l7b-kept-signatures-again.md) aside even then |
| A holder that gives way after a fork | Its leader says so. It keeps [a fallback](bug-l9-giving-way.md) even then |
| A server with no seat | All three holders say so, and lack no version that it has. [However long](bug-l183-third-copy-erased-after-grace.md) that takes. If two invite it back it [keeps the copy aside](bug-l182-leaver-erases-the-third-copy.md) |
| The same, if a waiver has unseated it | The holders must also have its newest version, and [the last write that it has acknowledged](bug-l85-acknowledged-tail-erased.md). Otherwise it logs a warning, and keeps the copy for `grace` |

An answer names the versions that its holder lacks. The asker hands those over once the holder's own peers have none, so no list of former holders is needed.

A replica that has lost data or given way now says `Lost` until its log reaches its floor, and not only until it has joined. A floor alone is not enough, as a proof can waive it.

## What we did not do

| Option | Why not |
|---|---|
| Keep every unseated copy for `grace` | A seat that comes home would wait a day. And one rogue's invitation must not end the wait |
| Do without one holder's word after `grace` | We did, so that a rogue could not [pin a copy](bug-h280-holder-pins-a-leavers-copy.md). It lost confirmed writes |
| Let the first of two old disks give way | Shown their signatures in turn, both still erased |

## What it costs

- A leaver keeps its values for a second or two longer, and for as long as a holder is silent. Meanwhile it sends three small frames every two seconds.
- A server whose copy a waiver has passed over cannot take that shard again for `grace` ([H90](bug-h90-passed-over-copy-keeps-a-seat-away.md)), and nor can one that has history which the holders cannot yet take.
- A second lost disk waits until the first is refilled. The shard could commit nothing meanwhile in any case.
- Two new frames. The meaning of `Lost` changes entries, so the rules are now 6 and 7, and the protocol is 2.

## What we got wrong

A leaver used to list the last writes of its log as it gave that up, so that writers could learn what a fork had undone. One that kept its copy listed nothing: seed 1116 of the simulator.
It now lists them after five seconds, whether or not it may erase.

A leaver that had a copy answered no invitation. The holders then asked it only now and then, each for another shard, so it was never invited by two, and a guilty server kept its seat: seeds 4486 and 5546.

A wiped server that had not been shown its loss said that it had lost nothing. An old disk was then given up on the word of the third alone, a rogue: seed 3398. Only a founder or the newest holder may say that now.
