# W1543: an account that no listing showed

> **Current.** Fixed.

Imports keep records of their own under keys that contain a zero byte and `imported `. Ranges, watches and `ledgerwatch-verify --records` leave those out. But anyone could put such a key, and pay into it.
In a lab union, 100 were moved to one: the payment was answered, a watch showed only the debit, and the export summed to 100 too little.

The client now refuses to put such a key, by itself or in a transaction, unless the write is an import's. One that exists can still be read, emptied and deleted.

That binds no firm that signs its own requests, and an independent, model-run test of the documented limits opened such an account with a plain `ledgerwatch import`.
So nothing is hidden by its name alone any more. `export.IsBookkeeping` demands the whole form of an import's key, and a value whose length no amount has.
It goes by the length, since a listing of keys has no values. An import refuses other reserved keys, unless an export brings them with their histories.

**Limit.** A firm can still hide bytes in that form, but no money.

**Tests.** `TestAKeyThatIsReservedForImportsCannotBePut`, `TestNoNameHidesAnAccount`.
