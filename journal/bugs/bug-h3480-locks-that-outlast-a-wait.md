# H3480: locks that outlast an attempt keep payments out

> **Partly superseded** by [one-way-to-wait.md](../one-way-to-wait.md): rules 5 have no reservations, and do not have this bug. What follows is about rules 4.

**Found by** giving the simulated rogue of that fix's test locks of two seconds, in place of one. It has not been shown on real processes.

**How it shows.** A client that may only read an account locks it every 80 ms, and finishes nothing. A payment is refused after ten seconds.

**Cause.** Nobody joins a lock while the payment waits. But its attempt lives for 1.5 s, and its place in the queue ends with it. The rogue's locks are still there then, and it takes more before the next attempt comes.

**Tried.** Attempts that live for 1.99 s passed against that rogue. Against one that locked twenty times as often they failed in both seeds, so we did not keep that: it also lengthens a dead gateway's locks.

No longer life can do, since a rogue may ask for whatever an honest client may. A payment would have to keep its place from one attempt to the next, also where it has had its lock while it waited elsewhere.
A rogue could then keep the first place for ever. Turns by firm at each key might mend that. They take new rules, and were not tried.

**Test.** `TestLongOverlappingLocksKeepNoPaymentOut` is marked.
