# A442: a fork at two indexes could go unproven

> **Current.**

**Attack.** The leader gives one follower an entry, and the other the entry after a hidden rival. Only the second can build the proof, from the first's vouch. Followers swap only the leader's newest vouch. If the second's came first, it took the place of the first's, which was then never shown.

**Mend.** A witness that is shown a vouch for a ledger that it lacks passes on the nearest one that it has. Six runs of six then ended in a proof, within 1.5 s.

The rogue `fork-offset` repeats it, though not in every run.
