# H621: a repeat did not get the record that it had replaced

> **Current.**

**How it showed.** A program took an item by a delete with `prev_kv` and an idempotency key. Its repeat got `AlreadyExists`, so if the first answer was lost, so was the item.

**Cause.** A memo has revisions and no values, and a gateway could read only a key's newest value.

**Fix.** Servers keep replaced values for an hour anyway. `Client.Recall` follows the key's history to the revision in the memo, and checks the value against that version's digest. Values in memos were the other way, at up to 1 MiB of state for each write.

**Test.** `TestARepeatThroughAnyGatewayOfTheFirmGetsTheFirstOutcome`.

**Limit.** `AlreadyExists` remains for a value that has expired, and for a branch with no write whose key was changed to the other branch between the first copy's read and its mark.

**Still open.** A repeat is "unknown" if a key that its first copy got or deleted has changed, and can no longer be read as it was. Under rules 1 to 3 that goes for a compared value too. `TestALateRepeatGetsItsOutcomeThoughAKeyThatItGotHasChanged` is marked for that.
