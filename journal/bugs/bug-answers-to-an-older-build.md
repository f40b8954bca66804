# Answers went back to a build that did not read them

> **Current.**

**How it showed.** An independent, model-run test upgraded a union from de848ec4 one firm at a time. With two firms of four upgraded, six callers made about 40 puts in 12 s, and not 5,000. No release had the bug.

**Cause.** Servers sent [answers back](../thin-rounds.md#bare-acknowledgements) to any peer of protocol 9. Earlier builds of that protocol end a connection on which that happens.

**Fix.** A program says in its certificate that it reads such answers, and only such a one is sent any.

**Test.** `TestAnAnswerToAnOlderProgramTakesItsSendersOwnConnection`.

**Cost.** None.
