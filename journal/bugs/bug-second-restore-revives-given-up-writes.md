# A second restore brings back writes that the first gave up

> **Current.** Open.

**Found by** an independent, model-run test on real processes. Its script is `second-restore-revives-given-up-writes`.

**How it shows.** A restore gives up 20 writes. The shard is lost again. The only backup is from before that restore, and goes over `retention` beyond its base. The commands warn, and the key then has a given-up value.

**Why the commands cannot mend it.** [That backup no longer has the values that were kept](bug-l1521-given-up-writes-return.md): `TestANewerBackupMayLackWhatARestoreHasKept` searches all its rows. So either the given-up writes return, or the whole shard is lost.

**What would narrow it.** The finder would have `status` warn until a backup or archive of the new era exists. That is not built. Keep the backup that a restore has used, and take a new one at once.

**Test.** `TestASecondRestoreFromAMuchNewerBackupRevivesNothing` is marked.
