# Confirming a receipt after seats have moved

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

`chaos --seed 2 --absence 5s` failed in most runs at 03a5866. No write was lost, but clients gave up true receipts, so `Confirm` failed with no loss to explain it.
We had mended this three times, each time for the case in the log: a witness that had just left, a line that a blank opening had cut short, a server that came back to its seat.

A run of real processes takes three minutes and does not repeat. So we wrote `TestEveryReceiptIsConfirmedHoweverSeatsMove`, in simulated time: five honest servers, fifteen overlapping
crashes and cuts, `absence` of 4 s. It failed for 8 seeds of 100, and in at least four ways. The witness had no record of the stream at all; or it lacked whole streams between two that it had;
or it had the position, and its own log no longer reached back to compare; or the signer had left for good.

They have one cause. A witness confirmed a receipt only by a chain of hashes from the reply forwards to a point that its own replica had committed. A server that leaves ends that chain,
and a witness that arrives has none of it.

## Options

| Option | What became of it |
|---|---|
| A case for each | What we had been doing. |
| The client goes on asking the witness that has left | Dropped on paper. In the failing run that witness was away when the receipts were signed. |
| A move confirms all that precedes its mark | Dropped on paper. It is sound, but does nothing when the signer is the one that leaves. |
| The witness replays the old line from its start or from a certified checkpoint | Dropped on paper. It takes a second audit for each ended line and a signer that is still there, and a successor still has no log to compare the end with. |
| **The witness looks the result up in its own history of the key** | Chosen, once versions of records were kept. It needs nothing from the signer. |

A confirmed write must be on the witness's own committed history, and this checks exactly that. Replaying a cut-short line went.

All of 300 seeds now pass.

**Only after a move.** The lookup says that a result was true at its index, and not that the index was recent. Two firms that collude could have a stale read confirmed by it.
They can already move the third seat to a successor that believes what they give it, so after a move nothing more is lost. Without a move a receipt must still be on the verified stream.

**Writes need no move.** Later the black-box check had one replica away while the leader answered, and then rolled the leader back. It gave up 1,690 true receipts, with no rogue and no move.
The reason for waiting for a move does not apply to a write that changed its key: either it is in the witness's own history or it is not. So those are now always looked up. We also weighed
replaying the ended stream, for the reads. But two firms can each keep a displaced process running, and those give stale reads by correct runs. A read that is given up is the only sign of that, so it stayed so, until [H22](bug-h22-true-receipts-given-up.md).

**What an attack on it found.** A key's history shows only what left a version. A delete of nothing, or a failed swap, could be confirmed on one branch of a fork and applied on the other.
So the witness also demands that the write can no longer apply, and follows the history back to the revision that it expected. A stale read from a fork is confirmed too. We had written that
`Confirm` rules those out, and it never did: a read that an honest leader of the losing branch answers at a shared index passes the ordinary way as well. That was [W29](bug-w29-stale-read-is-confirmed.md).

**Its limit.** The lookup walks back from the key's newest version, and stopped after 2,048, until [H96](bug-h96-lookups-take-minutes.md) made that 65,536. A receipt for a very hot key, or one that asks for a history, is still given up.

## The same lookup, after a snapshot

The simulator then found that `Confirm` could pass for a write that was undone, with one rogue and no lost disk. An honest replica led one branch of a fork. After the proof it was offered the other
branch's snapshot, and could not see that this replaced entries which it had committed. Its witness took the commits that followed to cover its earlier replies.

The rule that failed was "a stream never gives up a committed entry". We could have made it true, by opening a blank stream for every snapshot. A follower that is merely behind would then lose its vote until both
peers answered. Instead a checkpoint says where the stream last installed a snapshot, and a commit vouches for no reply before that. The witness looks such a reply up in the key's history.
