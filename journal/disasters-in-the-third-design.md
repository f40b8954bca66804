# Disasters in the third design

> **Current.**

**The problem.** A shard that has lost two members cannot close its epoch, and a union that has lost its council can close none. The firms must then say where to go on from,
and must not be talked into a worse point than they have. Nothing here was timed: it is off the data path.

## Ranking disks

| Option | Verdict |
|---|---|
| By the length of the ledger | No. Anyone can append, and an honest ledger may end on an abandoned branch. |
| By a manifest that the server signs, as before | No. It is only the server's word, and needed two firms' copies of each shard. |
| By the newest receipt whose records the disk can work out | Taken. Anyone can check a receipt, so one copy is enough, and a manifest needs no signature. |

For `recover` the servers show those receipts in their status. A backup is then just a disk on which its server starts. For a successor no server can start, so the receipts travel in `backup.json`.

A server can show a genuine receipt and lack the records. The shard then stays stopped, and the firms name that server with `--gone`.
Members that merely do not answer never lead to advice: they may return with their disks.

## Wrong guesses

- **That only a `recover` with no survivor needs evictions.** A shard has one candidate for each firm. With four firms and two members gone, the survivor found no third server until those were evicted.
- **That a backup stays as it was.** Its server follows the newest receipt as soon as it starts, which leaves a gap and a receipt beyond the base that the firms then name. A new era now makes a copy forget a gap beyond which it has no entries.
- **That an idle shard stores its receipts.** It stores one only after a write or a checkpoint, so tests write before they back up.

## Successors

Epoch 0 has the base, and its members fetch that like any other, from any server. They close epoch 0 by the ordinary rule once two are full. A predecessor's receipt is checked under the predecessor's charter,
counts only up to the base, and its epoch is never entered.

## Amendments without a file

Each councillor keeps, outside the log, the pending amendment that each firm has last signed. The commands gather the signatures, and the one that completes a quorum publishes.
Ordering approvals in the log would have added a kind of decision. Letting councillors publish would have skipped the check that the servers are ready.

## Limits

- A backup may give a base that is about a second behind its last acknowledged write: see [L641](bugs/bug-l641-base-behind-the-disks.md).
- Versions that an abandoned fill has brought stay on the disk until the copy is deleted.
