# A38: an honest server's old process was taken for a liar

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Only a result that no other firm has acknowledged counts as backdated.

**How it showed.** An honest server ran two processes, and a rogue follower kept the older one leading. Once the rogue was evicted, a client would not accept that process's results. One lay in history that the witnesses had released,
so the client took it for [backdated](bug-a5-backdated-lie.md). It challenged the honest server, which could clear itself only by admitting a loss.

**Cause.** The client treated a second signature that it no longer accepts like none.

**Fix.** A result that another firm has acknowledged is never backdated. One firm cannot make both signatures, and an honest server gives no result without.

**Test.** `TestResultOfADisplacedProcessIsNotTakenForABackdatedOne`.

**Cost.** Two firms together can backdate a result and leave no trace. No client accepts it, unless both still hold seats.

**Attacked since.** A rogue that acknowledges its own backdated result, in any seat or roster, still leaves a trace: `TestRogueCannotAcknowledgeItsOwnBackdatedResult`.
