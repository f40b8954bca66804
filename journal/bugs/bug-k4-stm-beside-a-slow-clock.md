# K4: with one slow clock, STM missed acknowledged writes

> **Current.** Fixed.

**Found by** an independent, model-run test of the documented limits.

**How it showed.** With one clock 300 ms slow, 40 of 40 writes were missed. A watch from a write's revision could miss its reply too.

**Cause.** STM reads all keys at the revision of its first read, and a shard's revisions followed its slowest member's clock.

**Fix.** A shard goes by [the union's time](../superseded/the-unions-time.md). Besides, an etcd Txn of only gets first asks every shard for its clock, and takes a revision above them all (`internal/session/present.go`). That rests on no clock.

**Cost.** Each such Txn waits for a round to all shards, which the callers of one gateway share. It waits through any shard's failover, and **is refused while any shard is stopped, so that all STM stops then.**
With 2,000 shards a gateway that serves STM without pause keeps every shard making entries. That was not measured.

**Left.** Node's `stm` begins with a plain get, and all of those cannot be made to need every shard. It and watches have only the union's time, with its limits.

**Tests.** `TestOneSlowClockPutsNoWriteBeforeAnEarlierOne`, `TestSTMMissesNoWriteBesideSlowClocks`, `TestTheFirstReadOfAnSTMAsksEveryShardForItsClock`.
