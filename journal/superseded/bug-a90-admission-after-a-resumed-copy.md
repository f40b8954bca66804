# A90: a server that has lost no disk can admit a loss

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of [L182](bug-l182-leaver-erases-the-third-copy.md), and the simulator found it, at seed 450. No write is lost by it, and nobody is proven guilty.

**How it shows.** A leaver is invited back, and puts its copy aside. A waiver comes before it is refilled, so it goes back to that copy. A witness that asks for the log in between gets an admission of loss, which stays on that server's record.

**Cause.** To go back to an old log a server cuts its chain, so the admission is true: the entries since its blank opening are gone. Until that fix only a server whose disk was in doubt had an old log.

**Why it is open.** A replica can go back to [a fallback](bug-l9-giving-way.md) without cutting its chain, but not across the blank opening with which a newcomer takes its seat. That would take new rules, and was not built. To erase the copy, as before, loses confirmed writes.

**Test.** `TestLeaverThatGoesBackToItsCopyAdmitsNoLoss`, which is expected to fail. The simulator still counts such an admission as a broken promise.
It did in 7 of seeds 1 to 6,000, at 5f477d46.
