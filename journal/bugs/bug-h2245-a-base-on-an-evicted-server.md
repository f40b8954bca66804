# H2245: `succeed` took a base from a server that it evicted

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** Every command exited 0, and the shard never served, since nobody listens to an evicted server.

**Cause.** Bases were chosen with no regard to the successor's members.

**Fix.** A manifest names its server's ID. `succeed` refuses to need a copy on which no server of the successor could run, and says what to do instead.

**Test.** `TestNoSuccessorNeedsTheDiskOfAServerThatItEvicts`.
