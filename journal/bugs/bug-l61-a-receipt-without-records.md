# L61: a rogue that showed a receipt without its records stalled a restore

> **Current.** Fixed.

**Found by** the project's own scenarios and simulator.

**How it showed.** No member survives. A rogue shows a true receipt that is newer than any backup, and was advised as the first server. It never signed, or never supplied.
That cost a second `recover`. If it lied to the named servers too, they waited for it until it was evicted.

**Cause.** A receipt does not prove that its holder has the records, or will part with them. And an honest server with the newest backup looks the same while its answers are lost.

| Idea | Result |
|---|---|
| It proves that it has the records | A rogue that has them can still withhold them |
| The named servers stop waiting after 12 s | Built and undone. They overran an honest backup with nobody deciding (`TestNoTimeOutPassesOverADiskThatSuppliesNothing`) |
| A `recover` with a second base, for use after a time-out | The same, and the charter would not say which base was used |
| Advise a base only once a second firm has fetched it | It costs a whole fill before every advice |
| Pass over a server that two firms have asked in vain, if the firms sign that | Chosen. It became bearable with [salvage](../salvage.md), as a mistake now loses nothing |

**Fix.** The shard's home servers already fetch what they can. Each now reports whom it has asked three times over two seconds, since it last got anything.
If two firms say so of a server whose receipt nobody else has the records for, the commands leave that disk out. They say so, and write `/without:SERVER` into the `recover`. The named servers then do not wait for it.
`--gone` does the same for any server that answers, so no eviction is needed. No timer of a server's passes anybody over.

Each firm's command asks again before it signs. If the server has supplied anyone meanwhile, the command refuses, and the server that it supplied holds the era up.

**What is left.** A rogue that supplies a little at a time, says that it is starting, or is no candidate of the shard, still takes `--gone`, and at worst a second `recover`. So does any first server that will not sign.

**Tests.** `TestAFalseAccountOfADiskStallsNoRestore` and the others in its file, and `TestNoRogueHoldsARestoreUpOnceItIsNamedAsGone`.
