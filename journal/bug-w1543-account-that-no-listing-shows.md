# W1543: an account that no listing showed

> **Current.** Fixed.

Imports keep records of their own under keys that contain a zero byte and `imported `. Ranges, watches and `ledgerwatch-verify --records` leave those out. But anyone could put such a key, and pay into it.
In a lab union, 100 were moved to one: the payment was answered, a watch showed only the debit, and the export summed to 100 too little.

The client now refuses to put such a key, by itself or in a transaction, unless the write is an import's. One that exists can still be read, emptied and deleted.
A firm that signs its own requests can still make one. An export has it all the same, and the verifier's verdict counts it.

**Test.** `TestAKeyThatIsReservedForImportsCannotBePut`.
