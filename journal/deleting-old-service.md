# What went with service under earlier rules, and what stayed

> **Current.**

**The problem.** At 63a61d31 the README listed thirteen bugs that showed only under rules 1 to 3, or beside an older program. The results of those rules define guilt, so they could not be mended.
Each got a guard outside the ledger instead, and several guards caused bugs of their own ([H3363](bugs/bug-h3363-the-bound-on-blind-credits.md), [H3423](bugs/bug-h3423-what-chains-refuse.md)).
Now that calls are served only under rules 5, most of that code could never run.

**The options.**

| Option | Why or why not |
|---|---|
| Keep it all behind the gate | No test can reach it, and every redesign has to step around it. |
| Delete every branch on the rules' version | Old rules left data that outlives the switch. A repeat would miss its chain of memos, and pay twice. |
| **Delete what makes old results, and keep what reads them** | Chosen. It removed about 400 lines more than it added, not counting tests. |

**What went.**

- Eight probes of a peer's protocol, with their fallbacks. Connecting still compares builds, which the next upgrade needs.
- The leader's guards for shortfalls, for blind credits and for votes that a restore had lost.
- The client's check of a shortfall against the account's history. A repeat that meets a doubtful verdict from before rules 4 is now refused, and told to use a new idempotency key.
- Reporting a denial as "unknown", and beginning a chain of memos.

**What stayed.**

| What | Because |
|---|---|
| Following a chain of memos, and the second look for a blank put or an etcd Txn | An idempotency key lasts a day, and so crosses the upgrade. |
| Refusing old revisions and bare guards on `version` in a shard that was restored before rules 4 | Such a restore left no time in the state, and its versions can repeat. |
| The checks of a `recover` or a new council under earlier rules | The council runs while the union awaits the switch. |
| The optional last byte of `Sightings` | Gateways keep those frames on disk. |
| A member's refusal to compare a version for a client that has missed a restore | We took it for a guard of rules 3. But a key that a restore loses whole counts from 1 again under any rules, and two tests fail without it. |

Three of the thirteen bugs therefore remain, for unions with such a past. [The known issues](../docs/known-issues.md#left-by-earlier-rules) list them.
