# H59: a successor was still ready with no records

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It takes both stayers' word that there is nothing to fetch.

**How it showed.** In an attack on [H43](bug-h43-successor-ready-with-nothing.md), by two ways. A rogue stayer named the empty root at a true index, for the honest leader to supply. Or it said that there was no root yet, and so did a leaver that had lost its disk.

**Cause.** One holder names the root and another supplies it, so that both have a say. But the empty root needs no supplier. And any two inviters would do.

**Fix.** An empty root counts as none, and only the two stayers can say that there is none (`internal/server/learning.go`).

A rogue could still name an old root, which was [H76](bug-h76-ready-with-an-old-root.md).

**Test.** `TestSuccessorIsNotReadyOnOneStayersWordForAnEmptyRoot`.

**Cost.** None. A move needs both stayers anyway.
