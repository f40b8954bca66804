# C3: a witness kept every padded feed in memory

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A follower ran correctly, and padded each run of its feed with 8 MiB. After 100 small writes its witness held 802 MiB, where the firm's share is 96.

**The cause.** Inputs were parsed in place, so the replay's Raft log kept each whole run alive after it had left the firm's quota.

**The fix.** Inlined inputs, and the keys and signatures of requests, are copied out of the run.

Three more things that one firm could make a server keep or wait for were found by reading, and are bounded too. Large send challenges wait only up to 16 MiB for a firm's own, and as much for those that it relays; the rest are delivered again. A feed's keys take at most half of the reads ahead, so they never make the server wait for its device. And a successor drops what it has staged once two holders have not invited it for `absence`.

While an honest holder invited it too, a rogue could still have it stage invented records without end. So one holder now names the root, and another supplies it (`internal/server/learning.go`).

**Tests.** `TestBugReplayKeepsPaddedFeedsInMemory`, `TestOneFirmsSendChallengesWaitInBoundedMemory`, `TestOneFirmsInvitationsKeepNothingStaged`, `TestRogueCannotHaveASuccessorStageInventedRecords`; storage `TestKeysThatMayNeverBeNeededMakeNobodyWaitForTheDevice`.

**The cost.** One small copy for each request in a feed that is not a pointer. A witness with a cold disk reads at most 1,024 of a feed's keys ahead. A successor does not begin to learn until the leader has a root that the other inviter names.
