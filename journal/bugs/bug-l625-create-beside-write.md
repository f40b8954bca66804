# L625: a right only to create that limited nobody

> **Current.**

**How it showed.** A rule got `"create": ["f1"]` and kept its `"write": ["*"]`. Signers saw f1 under ONLY CREATE, and it could still overwrite settled records.

**Cause.** Rights add up, and nothing said that the narrow one was void.

**Fix.** A rule is refused as a slip if `write` covers a name in `create` or `credit`, by itself, by its firm or by `*` (`internal/drafting/check.go`).

**Test.** `TestARightOnlyToCreateThatLimitsNobodyIsNotSigned`.
