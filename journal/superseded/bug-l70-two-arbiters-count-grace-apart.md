# L70: a former arbiter and the next counted `grace` apart

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** In a test of the limit that [L47](bug-l47-former-arbiter-forgets.md) left. The arbiter is drained while it is cut off, so the next has waited out `grace` first. That one may then approve a move by itself, and lose its disk.
The former passed it a rival as if in time, and it approved that without the leaver's word. Beside a rogue that forks, both sides would confirm writes.

**Cause.** One server's clock vouched for what another had not yet done. No margin mends that: a former begins its count again at each restart.

**Fix.** An arbiter that may have forgotten a move needs the leaver's word, whoever hands it the move. `ApprovalAsk` no longer says whether it is late.

**Cost.** If the next arbiter was first started, or rebooted, after a holder died, that seat stays empty for up to `grace` although the former hands over. So it already was for [any other arbiter](bug-h66-silent-arbiter-after-a-lost-disk.md).

**Test.** `TestFormerArbiterThatCountsGraceLateSparesNoLeaversWord`.

**Attacked since,** in vain, by [random histories](doubts.md#what-was-tried-against-it-in-vain).
