# A large read was called invalid while a server was down

> **Current.**

An independent, model-run test found it, by the script `large-read-txn-invalid-in-a-failover`.

**How it showed.** A transaction got five values of 900 kB from one shard. Beside a stand-in it got 413, which says that sending it again will not help.

**Cause.** With no third claim a snapshot is put to the shards' vote, and a vote can show only 4 MiB.

**Mend.** That is now a refusal, which says how to read the keys meanwhile. It costs nothing. The transaction still does not pass until the shard has three full members.

**Test.** `TestAFailoverMakesNoLargeReadInvalid`.

**Rejected.** To bound every snapshot so would break callers for whom it works.
