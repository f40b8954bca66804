# W33: after a waiver that has missed a move, plain reads lack confirmed writes

> **Current.** Open. A fix is left to try.

**How it showed.** With real processes, and no rogue. A seat moved while its holder was cut off, and writes were confirmed. The successor went down, both stayers went back to disks from before the move, and the firms signed a waiver.
When the successor was back the shard confirmed nothing, as [it should](doubts.md). But it went on answering plain reads and histories that lacked those writes. A rogue's fork can stand in for one of the two disks.

**The cause.** A doubt holds up confirmations only. And no server takes a log from one that has no seat, so only another waiver brings the writes back. If the firms sign none within `grace`, they are lost.

**What might mend it.** The holders could refuse every call while a server of the missed roster says that it has writes which they lack, and that server could keep saying so beyond `grace`.
That was not tried. On its word alone one rogue could stop the shard, so it would have to show versions that two firms have signed. Reads from before anyone knows of the move would stay wrong.

**Meanwhile.** `status` names that server, and [its log says what to do](bug-h74-advice-to-a-missed-successor.md). A caller that asks for confirmation gets no such answer.
A second waiver that seats it beside two holders which keep their disks brings nothing back. At eb12d15 `status` then showed no trouble at all, though nothing was confirmed.

**Test.** `TestPlainReadAfterAMissedMoveLacksNoConfirmedWrite`, which is expected to fail.
