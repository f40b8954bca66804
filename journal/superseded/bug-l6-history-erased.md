# L6: history was erased when seats moved

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. The three holders were absent in turn, while each successor was still fetching old versions. Each leaver deleted its own when it returned.

**The cause.** Only present peers were asked for versions, and a leaver did not know what they lacked.

**The fix.** A holder tells a leaver which versions it lacks. The leaver hands over those that it has, and keeps its copy while it may yet be of use, for up to `grace`. [Ask before erasing](keeping-the-last-copy.md) has the rule.

**Tests.** `TestBugHistoryIsErasedWhenSeatsMove`.

**The cost.** A leaver keeps its copy until its successor has the history too, which can take hours. It cannot take that shard again meanwhile, unless two holders lack nothing.
