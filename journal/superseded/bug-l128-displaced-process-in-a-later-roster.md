# L128: a displaced process spoke for a move from a later roster

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, with [L139](bug-l139-successor-misses-a-leaders-doubt.md). It was what remained of [L94](bug-l94-displaced-process-speaks-for-a-move.md). The developer of that fix found it by reading, and another ran the attack.

**How it showed.** B runs twice. The second process helps to move a seat, while the rogue A keeps the first level with that log, out of the other holders' reach. A then has the first certify another move.
The arbiter of the new roster approved it. A confirmed read then missed a write that the second process had helped to confirm.

**Cause.** A holder that has heard the arbiter and both its peers has [no doubt of later rosters](doubts.md), and so asked no later arbiter. That one had no note of it.

**The fix** is in `internal/server/announcing.go`. For `grace` after a doubt of its disk begins, a holder that has joined tells its stream to its peers, the outside witnesses and the arbiter. It does so again under a waiver.
Each stores the highest, and names it when it asks that holder about a move from any roster. The first process has not lived through that stream, and does not answer.
A note lapses after `grace`.
Under a roster whose arbiter it has not told, the holder is in doubt. So it is while a former arbiter has neither been told nor handed over.

To ask each new arbiter would not do: with four firms that is the server which has just left, and is mostly dead. But it was a peer, and has been told.
A move could have named the stayers' streams instead. That needs no wait, but changes the format of moves, and both verifiers.

**Cost.** A field in `RosterAsk`, and two kinds of row. After a reboot a holder sends each of those servers a small frame every second until it answers.
If a seat moves within `grace` of a reboot or a lost disk, and the new arbiter has been silent since that holder joined, the shard confirms nothing until it answers, or for `grace`. That is one more case of [H66](bug-h66-silent-arbiter-after-a-lost-disk.md), and `status` names the server.

If all three holders are founded again, a later arbiter may approve no move until its old note lapses.

At first a process that asked in doubt had the arbiter drop its note. That was [L117](bug-l117-first-process-asks-last.md).

**Tests.** `TestDisplacedProcessInALaterRosterUndoesNoConfirmedWrite` shows the loss without the fix, with and without an arbiter that the second process has reached. `TestArbiterOfALaterRosterNamesTheSecondProcess` shows the cause, and `TestSecondProcessIsAnnouncedAgainUnderAWaiver` the same across a waiver.

**Attacked.** A tester attacked it on real processes with reboots, lost disks, images, backups and moves, and found [H235](bug-h235-former-holder-on-a-backup.md). That tester attacked two processes at once only by reading.
A developer then did so in a test, with a second process that leads just as it falls into this doubt. The fix holds if its pings arrive. If the successor missed them, a confirmed write was lost: [L139](bug-l139-successor-misses-a-leaders-doubt.md).
