# H2031: any retired server withholds the advice to restore, and is not named

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it shows.** `charter disks` says that no amendment is called for.

**Cause.** `mayMissACopy` waits for every server that is not evicted or named with `--gone`, and nothing prints those.

**Test.** No marked test has been written yet.
