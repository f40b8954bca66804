# L622: an import of changes undid a program's write

> **Current.**

**How it showed.** A firm moved its own prefix, started its programs, and ran the last import again, as the guide allows. Their writes were replaced by the older records, with exit status 0.

**Cause.** The access rules close a prefix to other clients, but a firm's programs and its imports go through one gateway.

**Fix.** An import replaces only a version that an import made (`internal/gateway/load.go`). The signed write shows that itself: by the condition that the key is still absent, or by an idempotency key that no caller can give. So there is no second record to keep in step, as there was with intents.

**Test.** `TestChangesReplaceOnlyWhatAnImportWrote`.

**Limit.** A replacement takes two more round trips; a creation none. A program that uses the imports' own condition counts as one.
