# H285: a read that was shown late still counted when its bundle was given up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a developer who read the fix of [W177](bug-w173-reads-that-show-no-value.md), and shown in a unit test only. A conditional write was sent on the strength of a read that had been given up, as in W175.

**Cause.** A bundle voids only the readings from before it was written. But a reading is numbered when its value is shown. If that takes over 6 s, as behind a slow disk, its receipt can be in a bundle by then.

**Fix.** A result whose receipt is on the shelf gives no reading.

**Cost.** Such a caller must read again.

**Test.** `TestReadThatIsShownLateGoesWithItsBundle`.

**Attacked** by a tester, with W177's fix, on real processes. A replica was down for longer than `grace`, under 20 readers, and 12 bundles expired. All 1,123 swaps that followed a read applied, some of them 5 s later. One run, with no slow disk.
