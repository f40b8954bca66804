# H98: a firm's reports kept its server from inheriting

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Inheriting has an allowance of its own.

**How it showed.** [H62](bug-h62-allowance-spent-by-a-stranger.md) suspected it. A client kept reporting positions from all over a log of 680,000 entries, as it does with old signatures that a rogue hands it.
A server of its firm took over a seat meanwhile, and was shown no trail for as long as that went on. The test makes the reports itself.

**Cause.** Reports may draw an allowance down to three quarters, and inheriting waited for seven eighths of the same one.

**Fix** (`internal/witness/inherit.go`). Each firm has a separate allowance for trails, which only its servers spend.

**Test.** `TestLongReportsOfItsClientsKeepNoServerFromInheriting`.

**Cost.** A rogue firm that holds a seat can make a witness hash half a million more entries a second.
