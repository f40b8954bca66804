# H3604: after a restore, a hold refuses a whole series

> **Current.** Open. No fix was tried.

**Found by** an independent, model-run test of [L3601's fix](bug-l3601-a-restore-drops-a-hold.md), which caused it. That fix stays, since the loss was worse.

**How it shows.** A series has passed the hold of another prefix's import, and a restore then loses its last file. When it is imported again, a middle file is refused, and so are all later ones. The refusal asks for a new export.

**Cause.** The series begins again, and its hold stays. A file is judged alone, so nothing shows that later ones will pass the hold.

**Test.** `TestAWholeSeriesPassesItsHoldAfterARestore` is marked.
