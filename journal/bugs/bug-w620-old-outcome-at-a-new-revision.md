# W620: an old outcome was dated at a new revision

> **Current.**

**How it showed.** A delete found its key absent. The key was then written, and the delete was sent again. The answer said "0 deleted" at a header revision at which the key existed, and its receipt said so too.

**Cause.** Sessions and memos remembered what was decided, but not when.

**Fix.** A decision keeps the clock, and every copy is answered with that (`reference/write.go`). A write that applied needs no more bytes, as its revision is that clock.

**Test.** `TestTheMachineAgreesWithAPlainModel` and `TestARepeatThroughAnyGatewayOfTheFirmGetsTheFirstOutcome`.
