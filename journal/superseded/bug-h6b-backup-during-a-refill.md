# H6b: a backup stopped a shard during another replica's refill

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** One replica is being refilled when a second starts on a backup. That keeps its log until the refill is done, and the third has every record.

1. If the backup's server had led, the first replica went on following it, and refused the third's campaigns for ever. The backup's stream was no newer, so nothing told it of the restart.
2. If the third had restarted, it could not join without the backup's grant. The shard stopped, and `needed_amendment` was empty.

**The fix.** A follower forgets a leader whose pings come from another process than the one that it hears. An old disk that holds up the refill for which it waits asks for a waiver,
and takes a peer's word that it has no records without waiting to replay it.

**Tests.** `TestLeaderThatStartsOnABackupIsForgotten`, `TestBackupThatHoldsUpARefillAsksForAWaiver`.

**The cost.** None.
