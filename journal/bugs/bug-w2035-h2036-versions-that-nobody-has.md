# W2035 and H2036: versions that nobody has

> **Current.** Fixed. Found by an independent, model-run test of the tools for disasters.

A survivor had not fetched all old versions when the others lost their disks. After the `recover` all three members waited for them, and `torn` gave no list. It also gave none if a version expired while it read.

A fill now [passes over versions from before a `recover`](../what-has-expired.md) once all that could have them deny it.
`torn` judges a shard's writes only above the newest version that it lacks, says so, and goes on. A history that ends at such a loss says that it is incomplete, but not why.

Tests: `TestAFillEndsAtVersionsThatWereLostBeforeARecover` and `TestASearchForTearsGoesOnBeyondAnExpiredVersion`.
