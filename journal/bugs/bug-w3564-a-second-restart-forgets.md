# W3564: a second restart forgot the used time

> **Current.** Fixed.

**Found by** an independent, model-run test of the fix to [W3300](../superseded/bug-w3300-first-back-after-an-outage.md), which caused it.

**How it showed.** While the others waited out the time that a server had used, that one was restarted. Puts then got revisions 32 s too low.

**Cause.** The disk kept only the announced time, which is given up if nobody bears it out.

**Fix.** It keeps the later of the two.

**Test.** `TestASecondRestartForgetsNoUsedTime`.
