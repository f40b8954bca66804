# Two headers that a gateway ignored

> **Partly superseded** by [third-design.md](third-design.md): confirmation has gone, and a part of a value is still refused. Its mark then: A wish for confirmation is met or refused, and so is a part of a value.

`Ledgerwatch-Confirm` was ignored on a key's history and on a shard's heads, so a caller could take an answer for confirmed that was not. A history now waits, and a request for heads is refused.
`TestAWishForConfirmationIsNeverIgnored` shows it.

A `PUT` with `Content-Range` stored the part as the whole value. It is now refused, as RFC 9110 asks. `TestAPartOfAValueIsNotStoredAsTheWhole` shows it.

Neither fix costs anything or changes a format.
