# L211: nothing checked the files of a backup

> **Current.**

**How it showed.** `charter amend restore` read only `backup.json`. So the firms could sign a restore that counted on a copy whose files were cut short or missing.

**The fix.** The manifest lists each file's size and SHA-256. `amend restore` checks a copy that it is given whole. A server checks one before it first opens it, and then leaves a mark, since opening changes the files.
The list is in the manifest, because a file of its own could be lost with the rest. It is not signed: the server signs before the command has written the files. It shows damage, and not forgery.

**What is left.** A manifest that is sent alone cannot show that its copy is sound. A copy that has lost its manifest is refused by `amend restore`, but a server takes it for an ordinary disk.

**Test.** `TestADamagedCopyIsRefusedWhenFirstShown` cuts, zeroes and removes each file in turn.
