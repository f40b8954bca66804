# H128: a wait of up to `grace` could last twice as long

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Seed 1002530 of the simulator, just after [H127](bug-h127-leaver-on-an-old-disk-keeps-its-log.md) was mended. A waiver replaced two dead holders ([H95](bug-h95-waiver-waits-for-a-dead-holder.md)), and `grace` was 36 s. The shard confirmed nothing for 71 s.
With the default terms that is two days, where the documents promise one.
Who found it is not recorded.

**The cause.** A server waited out one version of the charter at a time. An amendment that came meanwhile began its own `grace` only when that had ended.

**The fix.** It notes when it learnt each version, and counts from there (`internal/server/approving.go`). Each still has a whole `grace`, and a restart still begins the count again.

**Test.** `TestEachAmendmentIsSettledAfterGrace`.

**Cost.** None. [The argument](doubts.md) never counted on the second `grace`, which a lone amendment did not get.

**Attacked since,** in vain, but only by reading: for a version that is settled before it has had its own `grace`.
