# A400: a lie from an invented, very long ledger went unproven

> **Current.**

A rogue answered one read from a ledger that it said was a billion entries longer. No true entry could be its rival, so there was no fork. Challenged, it admitted a loss, and stayed trusted.
Nobody acted on the lie, but the check from outside demands a proof.

**Rejected:** to convict an incarnation that admits losing its own vouch. The rogue names the admitting incarnation itself.

**The rule:** a member vouches again only within a window of 1,024 entries. So an invented ledger is either near enough to meet a rival, or the liar's next true vouch is a `Retreat`.
Test: the rogue `invented-snapshot`. What is left: a liar that signs nothing more in that epoch, and pleads a lost disk, has only an admission on its record.
