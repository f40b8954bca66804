# W3123: an escaped receipt was called invalid

> **Current.** Fixed. Found by an independent, model-run test of the clients.

**How it showed.** The verifier called a genuine receipt invalid if its JSON spelled each `+` as `\u002B`.

**Cause.** It skipped the backslash, and read the rest as base64.

**Fix.** Such escapes are undone before the base64 is sought.

**Test.** `TestEvidenceIsFoundHoweverItWasKept`.
