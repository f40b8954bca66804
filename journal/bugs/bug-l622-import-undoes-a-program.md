# L622: an import of changes undid a program's write

> **Current.**

**How it showed.** A firm moved its own prefix, started its programs, and ran the last import again, as the guide allows. Their writes were replaced by the older records, with exit status 0.

**Cause.** The access rules close a prefix to other clients, but a firm's programs and its imports go through one gateway.

**Fix.** An import replaces only a version that an import made (`internal/gateway/load.go`). The signed write shows that itself, by an idempotency key that no caller of a gateway can give. So there is no second record to keep in step, as there was with intents.

At first the condition "never written" counted as a mark too. But programs may give that, and an independent, model-run test of the documented limits had one's write replaced.

**Tests.** `TestChangesReplaceOnlyWhatAnImportWrote`, `TestASeriesOutlastsAConflictAndNeverGoesBack`.

**Cost.** A replacement takes more round trips, and every record leaves a memo for a day. What older imports created counts as a program's, and is left alone and reported.
