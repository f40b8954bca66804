# W76: a stale read was confirmed after its client had restarted

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A receipt keeps its signers on the client's disk.

**How it showed.** In an attack on the rule of [W29](bug-w29-stale-read-is-confirmed.md), with one rogue. A leader that had lost its seat gave a stale read, and the client restarted.
The next run gave up nothing, so its `Confirm`, which [speaks for earlier runs too](bug-l16-confirm-forgets.md), would have passed.

**Cause.** The rule needs a result's two signers and their places. A receipt on the shelf had those, but one of the last seconds was stored without them.

**Fix** (`internal/session/receipts.go`). They are stored with every result that changed nothing. The next run applies the rule, and reads the key again if it must.

**Test.** `TestStaleReadOfAnEarlierRunIsNotConfirmed`, which also has a true read confirmed.

**Cost.** About twelve bytes in the client's directory for each such result. Older records are read as before.
A run does not know what the last had confirmed. So after a waiver that unseats a signer, it may give up a read that had been confirmed, if its key has changed.

**Found by** a tester of the fix that is named above.

**Attacked since.** By a scripted test. The record lacked its roster's number too, which is [W93](bug-w93-recovered-receipt-forgot-its-roster.md).
