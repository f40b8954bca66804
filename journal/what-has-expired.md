# What has expired

> **Current.**

A server that fills follows the shard's chain of versions backwards, and must know where to stop. Too early loses data, since others then delete their copies. Too late, and it waits for what nobody has.
It went by the newest charter and the shard's clock. That is wrong in two ways, and four bugs came of them or of their patches:
[L2040](bugs/bug-l2040-history-lost-in-a-move.md), [H2047](bugs/bug-h2047-a-fill-beside-a-dead-home.md), [L2041](bugs/bug-l2041-a-late-commit-cuts-history.md) and [W2043](bugs/bug-w2043-refills-end-the-window.md).

- After a term is made longer, the charter asks for what was rightly dropped.
- The chain is in the ledger's order. A transaction that commits late puts an old revision in front of newer ones.

## The choice

From rules 4 the state has a horizon ([expiry.go](../reference/expiry.go)). Each checkpoint raises it by the terms that the ledger then goes by, and it never falls.
For versions it stays behind by the most that an unexpired commit was late, and below every unfinished transaction. So all that lies behind a link below it has expired.
Lateness is kept for two periods of `history`, so that one outage is forgotten in the end. A copy drops nothing above the horizon, and a fill waits for all of it.

| Other option | Why not |
|---|---|
| A version carries the clock at which it was left | It changes history files, exports and both verifiers. A link would still not say it, and the version may be gone |
| The walk ends only at a version that is no transaction's | A shard of accounts has none |
| Every fill goes on until two whole members deny the next version | It needs no new rules. But one silent rogue could then hold up every fill in an old union |
| The state lists the spans that late commits have jumped | Under steady payments they overlap without end |

These were weighed on paper, and none was built.

## Where the state cannot say

Rules 1 to 3 record neither, and their roots never change. A union that switches carries such versions for one more `history`. For those:

- A shard that has had transactions keeps versions a thirtieth longer, and refuses writes while a commit could be later than that ([L2320](bugs/bug-l2320-hours-late-under-earlier-rules.md)).
- What the shortest term could have let expire is passed over once *whole* members of two firms deny it. One of them is honest, and an honest whole member lacks nothing that the shard keeps.
- With one whole member, every member and home server must deny it too. With none, so must every server that has ever been home, unless it is evicted. Silence never counts for those.

The same denials end a fill at versions that were lost before a `recover`.

**Limits.** Under earlier rules, a rogue that is a shard's only whole member can end a fill early while the former holders are silent.
Versions that are truly lost with no `recover`, as by `--gone`, keep a shard filling until they would have expired, and histories that reach them are refused.

**Cost.** One item of at most 54 bytes changes at each checkpoint.
