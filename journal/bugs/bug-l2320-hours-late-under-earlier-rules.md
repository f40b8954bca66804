# L2320: a commit that is hours late, under earlier rules

> **Current.** Fixed, by a refusal. Found by reading, while [L2041](bug-l2041-a-late-commit-cuts-history.md) was mended.

**How it showed.** Rules 1 to 3 do not record how late a commit was, so a fill allowed for an hour. After a longer outage, a refilled copy lacked the versions that were replaced during it, early by up to the outage less an hour.

**Fix.** Fills allow for a thirtieth of `history`, which is a day by default, and at least an hour. A leader refuses writes while a transaction has been unfinished on its shard for longer than that.
A fill cannot just walk on past a late commit: a later add of the same outage has replaced its version, which has so expired. [The other ways](../what-has-expired.md) would let one rogue hold up every fill.

**Cost.** Under those rules, shards with transactions keep versions 3% longer. A shard that is stopped for a day stops the writes of all that share an unfinished transaction with it, until it serves or the firms switch to rules 4. The error speaks of overload.

**Limit.** A leader of 13fd760d does not refuse. If `history` is then made shorter, so is the allowance.

**Tests.** `TestACommitThatIsHoursLateCostsNoVersionsUnderEarlierRules`, `TestWritesWaitForACommitThatIsLaterThanFillsAllowUnderEarlierRules`.
