# W1705 and W1706: a range with no end, and a way round W1543

> **Current.** Fixed.

**W1705.** A Go `Range` or `Feed` with an empty `To` gave nothing, and no error. It now has no upper bound. The test is `TestListingsAndWatchesMergeUnevenShards`.

**W1706.** [W1543](bug-w1543-account-that-no-listing-shows.md) let a reserved key be put on the condition that it was never written, believing that only an import can ask for that. But it is a documented `If-Match`.
The gateway now refuses any `PUT` of such a key. A Go program that gives an import's condition, or a caller of the import path, can still make one. The test is `TestAKeyThatIsReservedForImportsCannotBePut`.
