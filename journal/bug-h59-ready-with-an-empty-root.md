# H59: a successor was still ready with no records

> **Current.** It takes both stayers' word that there is nothing to fetch.

**How it showed.** In an attack on [H43](bug-h43-successor-ready-with-nothing.md), by two ways. A rogue stayer named the empty root at a true index, for the honest leader to supply. Or it said that there was no root yet, and so did a leaver that had lost its disk.

**Cause.** One holder names the root and another supplies it, so that both have a say. But the empty root needs no supplier. And any two inviters would do.

**Fix.** An empty root counts as none, and only the two stayers can say that there is none ([learning.go](../internal/server/learning.go)).

**What is left.** A rogue can presumably name an old root that the other stayer still keeps. The successor then has more to fetch once it is seated.

**Test.** `TestSuccessorIsNotReadyOnOneStayersWordForAnEmptyRoot`.

**Cost.** None. A move needs both stayers anyway.
