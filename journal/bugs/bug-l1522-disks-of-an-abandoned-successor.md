# L1522: founding a successor again stranded the disks that were adopted already

> **Current.** Fixed. It was found by reading the guide, and shown with the commands.

Since [L643](bug-l643-slips-in-a-recovery.md), `adopt` refuses a disk that has writes beyond the successor's bases, and the guide says to found the successor again. But firms adopt their disks at the same time.
Each that was quicker now belonged to the abandoned union, and no other would take it. The firms had to give up either those disks or the refused one's writes.

An adopted disk now records the charter that it came from. Until it has had an epoch in the successor, it can be adopted into another that descends from that charter.
Adopting erases the vouches that show a tail, so the new proposal needs the manifests from before. A disk that an earlier build has adopted has no such record.

Test: `TestSlipsInASuccessionLoseNothing`.
