# H443: reads through a follower filled its memory

> **Current.**

**Attack.** A client asks followers for values of 1 MiB, and reads nothing. A leader loads a value only when its receiver has room, but a follower held each that it was to pass back. Servers of 512 MiB reached 671.

**Mend.** A follower holds 8 MiB of values for a connection, and forwards nothing for one that is congested. The peak fell to 424 MiB.

**Limit.** Other clients' writes still took 146 ms during the attack, until [H700](bug-h700-large-reads-hold-up-entries.md).

`TestLongAskingForMuchAndReadingNothing` repeats it.
