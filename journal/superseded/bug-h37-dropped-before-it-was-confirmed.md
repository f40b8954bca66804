# H37: a witness dropped its verified log before it had confirmed the receipts in it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The black-box check found it in `storm`, once that was asked about receipts too.

**How it showed.** With no rogue and no lost disk, two gateways gave up five true reads. A replica had just taken its seat, and was then cut off for longer than `retention`.

**The cause.** Since [L15](bug-l15-confirmed-by-a-lost-disk.md) a witness confirms some replies only once its other peer is seen to agree. But it dropped its verified log by age alone, as soon as that peer had compared it.
The peer's return allowed both at once, and the log went before any client had asked again.

**The fix.** The released part of a verified log is kept while it cannot be confirmed, for up to `grace`, which is as long as a client waits. Clients then have 15 s to ask (`internal/witness/certify.go`). The release itself is not delayed.

That was first kept in memory alone, so a restart of the witness dropped the log at once. Clients now have those 15 s after every start, and after every wait to join.

**Tests.** `TestHeldConfirmationOutlastsRetention`, `TestHeldConfirmationOutlastsARestartOfItsWitness`.

**The cost.** 32 bytes of disk for each entry, for that much longer.
