# `archive verify` blamed honest archives

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its scripts are `verify-blames-a-crashed-server`, `verify-blames-a-seat-that-came-back` and `abandoned-successor-reads-as-damage`.

**How it showed.** `archive verify` called an archive short for the last second before a crash. It found gaps for the time in which seats had been on another server. It called the files of an abandoned successor damaged.

**Cause.** It excused the last seconds only after a planned stop. It asked whether a shard was ever at home on a server, and not when. It noted every file that it could not use as damage.

**Fix.** The last three seconds count back from the server's last vouch in any archive, by the ledger's clock. A gap during which the home was elsewhere is judged by the server's vouches, as a stand-in's is, and `status` does not count it. A successor's files are passed over once the server has gone on in the reader's union.

**Cost.** A firm can drop its last three seconds and claim a crash, if it vouches for nothing afterwards.

**Test.** `TestOnlyTheLastSecondsBeforeACrashAreExcused`, `TestAHomeOwesNothingForTheTimeInWhichItsSeatWasElsewhere`, `TestTheFilesOfAnAbandonedSuccessorAreNoDamage`.
