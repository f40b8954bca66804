# H621: a repeat did not get the record that it had replaced

> **Current.**

**How it showed.** A program took an item by a delete with `prev_kv` and an idempotency key. Its repeat got `AlreadyExists`, so if the first answer was lost, so was the item.

**Cause.** A memo has revisions and no values, and a gateway could read only a key's newest value.

**Fix.** Servers keep replaced values for an hour anyway. `Client.Recall` follows the key's history to the revision in the memo, and checks the value against that version's digest. Values in memos were the other way, at up to 1 MiB of state for each write.

**Test.** `TestARepeatThroughAnyGatewayOfTheFirmGetsTheFirstOutcome`.

**Limit.** `AlreadyExists` remains for a value that has expired, and for a branch with no write whose key was changed to the other branch between the first copy's read and its mark.

**A second fix.** An independent, model-run test of the core met 167 repeats that were "unknown", 58 of them after a `recover`. The error advised another repeat, which could not help.
If a revision can no longer be read at, the client now follows the key's history, which is kept for 30 days. That settles keys that were absent or only deleted, and values that were replaced within the hour.
A restore can cut versions out of a history. So after a `recover` it is trusted only if it has the transaction's own version, whose link names what that replaced. `TestARepeatLearnsWhatItFoundAfterARecovery` has one. In one run on real processes, repeats of a swap, a take and an add got their first answers after a restore.
An error that no repeat can mend no longer advises one. The cost is a walk through the key's later versions, within the call's time.
The tests are `TestALateRepeatLearnsFromHistoriesWhatItFound` and `TestNoRepeatIsAdvisedForAValueThatHasExpired`.

**Still open.** A repeat is "unknown" if a value that it got has expired, or if it only got a key whose shard has been restored. Under rules 1 to 3 that goes for a compared value too. `TestALateRepeatGetsItsOutcomeThoughAKeyThatItGotHasChanged` is marked for that.
No server has such a value. A 200 without the value would not do: programs would take the key for absent.
It is also "unknown" if its firm has lost the right to read a key that it got. To give the value then would break the access rules, for any client of the firm that knows the call.

**It is no wrong answer.** "Not paid" may be said only when it is known and final, and otherwise the answer must be the first outcome or "unknown". Today's meets that: the repeat applies nothing, gets 504, and is told its branch and revision.
What stays open is the stronger promise that a repeat gets the first answer whole. No further mend was attempted after the one below.

**Tried.** A shard held its horizon for 25 hours at any transaction with an idempotency key that had got one of its keys. With `sim --deals --keeping`, four seeds of six then kept versions that had expired, against none without it.
One such call a day would override the firms' terms for a whole shard, and nginx gives every call a key. To keep single values would need fills and moves to carry them apart from the horizon, which was not built.
Firms that accept the cost can have it now, by `set-term history-window 25h`. A value that a restore has lost is on no disk, so for that no fix is possible.
