# H2247: if a server that a restore names fails, no second `recover` is advised or taken for an hour

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** The best disk is "not shown".

**Cause.** A copy that holds the named base fetches nothing, and so never counts as having asked every source.

**Test.** `TestARestoreWhoseThirdServerFailsIsAdvisedAgain`, which is marked as expected to fail.
