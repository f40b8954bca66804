# H440: a leader could refuse all writes, and keep its seat

> **Current.**

**Attack.** The leader orders each write without its signature. All three members vouch, truly, that this copy was `Unsigned`. A follower took that for the answer to the call that it had forwarded, so nobody complained. The shard served 134 reads and no write in 30 s.

**Mend.** A forwarded call goes on waiting after `Unsigned` or `Busy`, and so becomes a ground. A write for an era that has not begun is excepted, or a client could have an honest leader blamed. The longest call then took 1.7 s.

The rogue `spoil-writes` repeats it.
