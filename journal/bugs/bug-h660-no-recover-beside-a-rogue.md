# H660: no `recover` was offered for a shard that a rogue held beside a lost disk

> **Current.** Fixed.

**How it showed.** One member was wiped, and a rogue signed no successor. The threat model says that this lasts until a `recover`. But `status` said only
that the shard was between epochs, and `charter disks --gone` with the rogue's name said that no amendment was called for.

**Cause.** Disks were ranked only for four causes, and a rogue that answers gives none of them.

**Fix.** They are ranked for any stopped shard with a member that has lost its disk, and the status gives that remedy. Nothing is offered until an operator names the rogue.

**Test.** `blackbox -only renege-and-wipe`.
