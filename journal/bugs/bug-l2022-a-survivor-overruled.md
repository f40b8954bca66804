# L2022: the commands published a lossy `recover` over a running survivor

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** All three members started on backups, and `charter disks` printed a base. The leader then returned on its own disk. The firms approved the earlier advice with status 0, and 20 of 20 acknowledged writes gave 404.

**Cause.** The advice and the check before publishing each ranked the disks in their own way. The check never asked whether there was a survivor, and a leader's tail does not count towards its base.

**Fix.** Both go by one `rescue`. While that finds a survivor, every base is refused. Reading the check for the same mistake found two more, which it now refuses too:
a survivor whose ledger ends before another disk's receipt, and an epoch that the shard has not reached, whose `recover` would strike after the next closing.

**Cost.** A rogue member that poses as a survivor must be named with `--gone`, as the advice already demanded.

**Tests.** `TestNoBaseOverrulesASurvivorThatHasReturned` and `TestARecoverOfALaterEpochIsHeldBack`.
