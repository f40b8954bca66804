# H3471, H3472, H3473: small leads of restores and earlier rules

> **Current.** Three are fixed, and two are no bugs.

**Found by** independent, model-run tests of the operator's tools and of load, as leads.

| ID | How it showed | Cause and fix | Test |
|---|---|---|---|
| H3471 | `charter succeed` said that it needs the disk of "member 2" | A stopped server's disk has only its number. The command now takes the name from the charter | `TestASuccessionNamesTheServerOfADescribedDisk` |
| H3472 | A server refused a retired sibling's backup, with no hint | Its charter was from before the retirement. The refusal now names the owner, and `charter fetch` | `TestASiblingSaysWhatItNeedsToStartOnADisk` |
| H3473 | While a transaction was overdue, a write that was sent to a follower changed the epoch | Only the leader knew that it must wait, so the follower forwarded it and complained. A full follower now refuses it too. A stand-in cannot know | `TestWritesBesideALateCommitUnseatNobody` |

A leader also drops a step that might tear a payment. But that follows from the charter alone, so a follower refuses it before it forwards.

`status` shows no copy of an evicted server, since nobody listens to one. `charter disks` [advises no loss](bug-l3144-a-retired-servers-backup.md) until `--gone` names it, and its disk can run on another server of its firm.
