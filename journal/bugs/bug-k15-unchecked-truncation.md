# K15: unchecked truncation

> **Current.** Fixed. Found by the project's own record, and a model-run review of its limits at 13fd760d.

**How it showed.** A server could begin its excerpts at any checkpoint, or skip some, and the audit was still clean.

**Cause.** An auditor did not hold that against `retention`.

**Fix.** Wherever the replay begins or resumes, the auditor looks at the receipt of that checkpoint. If the server has vouched for its results, it has run the entries before, and did not fill from there.
The checkpoint's clock must then be older than `retention`, by the rule that settles a challenge. Otherwise the verdict is `none`, and the report says `withheld`.

**Cost.** An honest server that has lost a disk, and has filled from a root which it had signed, gets no verdict until that root is older than `retention`.

**Not covered.** The first segment of a successor may be left out. An audit without a receipt ends where the server says that its ledger does, since an honest one may be behind. Give a receipt to fix the end.

**Tests.** `TestAnAuditThatIsCutShortIsNotClean` and `TestAnAuditOfATruncatedLedgerIsClean`.
