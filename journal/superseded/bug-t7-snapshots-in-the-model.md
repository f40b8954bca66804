# T7: the model had no snapshots and no skips

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Every search passed, while a rogue could undo a confirmed write by a snapshot.

**The cause.** An append carried the whole log, so a replica always saw whether it continued its own. That is the rule of descent, which the servers did not have.
And `Confirm` passed only when both honest replicas held a write at once, where a client adds up two answers that may be far apart.

**The fix.** In `model/descent.go` a leader may offer any committed part of its log as a snapshot, a witness may skip on a certificate for a branch that the other has left,
grants name anchors, and each witness confirms by itself. With the rule, six new searches of 3.5 million states find nothing. Without any part of it they lose a confirmed write:

| Switch | Search | Like |
|---|---|---|
| `NoDescent`, and `SnapshotJudgedByAcks`, which is the earlier mend | `snapshot-and-skip` | L11 |
| `NoAnchor` | `fork-and-refill` | L14 |
| `ConfirmsAlone` | `fork-and-refill` | L15 |

**Tests.** `TestTheRulesHold`, `TestLongTheRulesHold`, `TestEachRuleIsNeeded` and `TestEachDraftFails`.

**Limits.** Snapshots and anchors are not searched together with a move. A fork, a lost disk and a second term together were too many states for 80 s on three cores, so the two searches with a lost disk have one term
before the healing. The model's witness always waits for its peer's commit, where a server's waits only for replies that may be older than that peer's stream.

**The cost.** The short searches take 18 s on three cores, where they took 16. The long ones have 5% more states. The earlier searches have the states that they had.
