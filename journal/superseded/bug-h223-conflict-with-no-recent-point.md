# H223: a conflict is given up if its client had seen nothing recent of the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what is left of [H220](bug-h220-conflicts-on-a-much-written-key.md), and was found by a developer while fixing that.

**How it shows.** A true conflict is given up, and `Confirm` fails for it, if all of this holds. Nothing is lost or wrong.

- It has to be looked up, as when its leader is deposed just after answering.
- Its client has written to that shard since, so that the table of sessions has forgotten the result.
- Since its condition first held, and since the client's last result of that shard, the key has had 65,536 versions, or one that has expired. So it takes a new client's first calls, or those after a long rest.

**What was tried.** H220's three ways all fail here. To stop at the first missing version would confirm a conflict that two firms have made up for a write that had applied. A version's time is its writer's word.

**What is left to try.** A client could read before a conditional write, if it has no recent point of the shard. That costs such calls a round trip.
It was not built. The read would need the right to read that key, and would be one more result that can be given up. The test brings no point, so it would have to be replaced too.

**Test.** `TestFirstConflictOfANewClientThatWritesOnIsConfirmed`, marked as expected to fail.
