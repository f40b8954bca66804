# The third design's charter, and successor unions

> **Current.**

Nothing here was measured: these are choices of format, made by argument.

## The problem

When the council is lost, the firms found a union with a new identity, and adopt their disks into it. But those disks are full of references to the old charter. A record names its
writer by ID. A ledger names a version and hash of the charter, and an era, and neither number ever falls. The entries after the last checkpoint hold requests that were signed for the old union, and must be run again.

## The options

| Option | What it needs |
|---|---|
| A fresh charter with a field for its predecessor | A table from old IDs to new, for ever, or every old record names the wrong writer. A first version above 0. The old file beside the new, to run old entries. |
| The old identity, and an amendment that needs no certificate | Nothing new, but this is the second design's restore. A file that was signed and abandoned can later roll back a running union. |
| **The old file, and one more amendment whose hash is the new identity** | One field in an amendment. |

We took the third. IDs, versions and eras go on counting, the reference has no rule for successors, and the successor's file verifies its predecessor's receipts.
A succession has no encoding on the wire, so no running member can be given one. Its cost is that a quorum of the old union's firms must sign; without those, records move by export.

**What we first missed.** A `Checker` verified every signature under its newest union. A successor would have run its predecessor's last writes again, and refused each as forged.
`Checker.At` now gives the union of an entry's version, and the memory of good signatures tells the unions apart (`TestASuccessorKeepsItsMembersAndHasANewIdentity`).

## Smaller choices

- **A firm joins with its councillor,** in one amendment, so that the quorum of firms is always that of councillors. Other members need their firm's signature, lest a quorum frame it. A councillor's votes are never evidence, so it needs none then.
- **An amendment's certificate must be of the version just before it.** Otherwise councillors who had been replaced could certify later ones. So a block holds one amendment at most.
- **An empty base is spelt `empty`.** A field that was left out would give up a shard's records.
- **A key's place hashes `place ` and the key.** With the plain hash, a shard's range would fix the first bits of every path in its trie.
