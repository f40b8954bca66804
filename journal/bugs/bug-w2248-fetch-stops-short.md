# W2248: with the council down, `charter fetch` saved only some amendments

> **Current.**

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** It saved 16 of 40, and exited with 0.

**Cause.** A server gives 16 at a time, and one that had more than the client counted as agreeing.

**Fix.** That of [W2065](bug-w2065-councillor-that-was-away.md).

**Test.** `TestAPollLearnsTheAmendmentsOfAServerThatIsAhead`.
