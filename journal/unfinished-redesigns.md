# Redesigns that are written, and not merged

> **Current.**

Each is one commit in the history, whose changes are not in the tree. Take it up with `git cherry-pick`. Until then rules 5 equal rules 4.

| Design | Commit | State |
|---|---|---|
| salvage | 2de0c41889 | Its scenarios pass. Crashes while writing, and old frozen disks, are untested. It marks a new stall, H3605 |
| serving only under rules 5 | 198702e66a | Unchecked |
| revisions by timers | e91942fba9 | Clock scenarios pass, and some others fail. The start is not gathered from receipts. An amendment that keeps too few councillors stops time |
| the deciding shard | b6cd46e12e | Whole-system tests, docs, real births, and expiry by age are left. Votes without a stamp must not count |

