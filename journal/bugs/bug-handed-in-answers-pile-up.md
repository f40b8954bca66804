# Handed-in answers were still unjudged after a minute

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `handed-in-answers-pile-up`.

**How it showed.** Under load, one server after another lost its way to the others for 2.5 s. The gateway then kept 265 to 509 unjudged answers, and 14 to 43 of them a minute later.

**Cause.** The answers named entries that the witnesses never got, so each took a challenge. The docket takes four for each server, and the witness dropped the rest. The client sent them all again, and a few more were judged each time.

**Mend.** The challenges wait in line, and one answer settles all that need only the same entry. The client hands in far fewer. A reply of "cannot tell" [was tried, and is worse](../checks-under-load.md).

**Cost.** A witness holds up to 1,024 vouches for each accused server and each firm that brings them. It drops any more, and the client repeats those.

**Test.** `TestEveryAnswerFromADroppedLedgerIsJudged` had 4 of 200 judged without the mend.
