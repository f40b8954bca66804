# W163: the verifier called genuine files invalid if they came by a pipe

> **Current.** Fixed.

**How it showed.** Found by a tester of the clients, on real processes. An export given as `<(zcat monday.export.gz)` was INVALID, and so was a history of three or more pages.

**Cause.** The verifier looked at the first file to choose how to judge it, and then read it again. A pipe can be read once.

**Fix.** It reads a history once. An export by a pipe gets no verdict, and the advice to save it first.

**Test.** `TestFileThatComesByAPipeGetsNoOtherVerdict`.

**Cost.** None.

**Rerun** by a tester of the clients, on real processes. A history of two or three pages is genuine with its first page by a pipe, and a piped export gets no verdict. Nothing else was tried.
