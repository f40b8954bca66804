# One stalled issue stopped all issues in its book

> **Current.**

An independent, model-run test found it, by the script `one-stalled-issue-stops-all-issues`.

**How it showed.** While one issue waited for a stopped shard, every other got 503.

**Cause.** Before each issue the client put 0 to the sum of issues, in case it was absent. A put waits for every lock on its key, and the stalled add held one.

**Mend.** The client remembers that a sum is open, until the charter changes. A put that fails no longer stops the issue.

**Cost.** A gateway's first issue during such a stall waits for half its time.

**Test.** `TestAnIssueWaitsForNoOtherIssue`.

**Rejected.** To open the sum only after an issue has found it missing would store that 409 under the caller's idempotency key.
