# A20: a client held two signatures at one position, and there was no proof

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client compares the receipts that it holds with each other.

**How it showed.** A server sent a client two signatures for one position, in a stream that its witnesses do not follow. A minute later the client had dropped both, and the server was trusted.

**Cause.** [A6](bug-a6-fork-in-hand.md) made witnesses compare signatures with each other. But of receipts that are off the followed log, a client hands over only the last.

**Fix.** A receipt that is sorted into its queue is compared with its neighbour (`internal/session/receipts.go`). Two that differ at one position are made into a proof there.

**Limit.** Only receipts that are in memory at the same time are compared.

**Test.** `TestForkInHandIsProvenHoweverItsHalvesCome`.

**Cost.** None while receipts come in order.
