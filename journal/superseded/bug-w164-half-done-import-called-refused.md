# W164: an import that had written keys exited as "refused, with no effect"

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a tester of the clients, on real processes. Its gateway was away for `--timeout`, after 1,255 keys. The text said that a part might be loaded, but a script saw only status 5.

**Cause.** The outcome of the last call was given as that of the whole import.

**Fix.** Once it has begun to load, an import that gives up exits with 6, for an unknown outcome.

**Test.** `TestImportThatGivesUpHalfwayIsNotCalledRefused`.

**Cost.** None.

**Rerun** by a tester of the clients, on real processes. An import whose gateway stopped after 64 keys exited with 6. Nothing else was tried.
