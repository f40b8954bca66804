# H3102: denied puts filled the ledger

> **Current.** Fixed for clients' values, under a quota. Found by an independent, model-run test of the core.

**How it showed.** Under a quota of 1 MiB, 400 puts of 1 MiB were all denied, and took 400 MiB on each member.

**Cause.** The ledger keeps every write's value for `retention`, whatever became of it. The quota counts only versions.

**Fix.** While there is a quota, a member [takes from each firm](../../internal/server/member/intake.go) twice that and 16 MiB at once, and as much again in each `retention`. It sheds further calls with values. Reads and deletes go on.

| Other option | Why not |
|---|---|
| Drop such a value once its entry is final | A server that catches up checks each value before it has run the entry, and a stand-in never runs it |
| Count only denials | A failed condition or a repeat stores as much |

**Cost.** A call that is shed gets no receipt, so it ends as unknown and not as denied. Each member counts apart, in memory, so a client that goes through the followers gets three times as much. To count what is in the ledger would let a rogue leader use up a firm's share.

**Left,** and in the threat model. Requests without values take up to about 1 KiB each, and a rogue member can order what it likes.

**Test.** `TestUnderAQuotaFutilePutsDoNotFillTheLedger`.
