# L2320: a commit that is hours late, under earlier rules

> **Current.** Open. Found by reading, while [L2041](bug-l2041-a-late-commit-cuts-history.md) was mended.

Rules 1 to 3 do not record how late a commit was, so a fill allows for an hour. After a longer outage, a refilled copy lacks the versions that were replaced during it, early by up to the outage less an hour.
A history then ends early. Watches are refused and do not skip, unless the horizon falls among the late commits themselves.

Rules 4 mend it for all that is written after the switch. [The other ways](what-has-expired.md) would let one rogue hold up every fill.

Test: `TestACommitThatIsHoursLateCostsNoVersionsUnderEarlierRules`, which is marked.
