# H116: a witness that waited for prints gave a true receipt up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A refilled witness got no [prints](bug-w2-a-shard-that-went-back.md) for half a minute. It then said of a true reply that it would never be confirmed, so its client would have given the receipt up.

**Cause.** It took the prints for lost after seven asks that brought nothing, even if nobody had answered.

**Fix.** It has the client wait until both peers have answered that they lack the row, or for `grace` (`internal/server/prints.go`).

**Tests.** `TestAReplyIsNotConfirmedByItsKeysHistoryUntilItsPrintIsFetched`. A first fix waited even if both had answered, which `TestReceiptsAreSettledAlthoughAllHaveLostTheOlderVersions` caught.

**Cost.** If only a silent rogue has the row ([H80](bug-h80-prints-go-with-a-refill.md)), a receipt that must be looked up waits for `grace` before it is given up.
