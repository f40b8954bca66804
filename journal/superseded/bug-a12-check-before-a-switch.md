# A12: one server's word defeated the check before a switch of rules

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Only the amendment itself shows that it is spreading.

**How it showed.** Found by the review of fc58454. A server put the hash of the pending amendment in its status. The switch was then published although another server had never answered.

**Cause.** The check was skipped for a switch that is spreading already, and took a status as proof of that.

**Fix.** It is skipped only if the signed amendment has come from a server. `charter fetch` had a way round the check too, as it opened a client on the whole file.
It now [withholds what needs a check](checks-before-publishing.md).

**Tests.** `TestBugOneServerDefeatsTheCheckBeforeASwitchOfRules`, `TestFetchDoesNotSpreadASwitchOfRulesThatIsRefused`.

**Cost.** None.
