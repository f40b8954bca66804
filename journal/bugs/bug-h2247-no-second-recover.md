# H2247: if a server that a restore named failed, no second `recover` was advised or taken for an hour

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** The best disk was "not shown".

**Cause.** A copy that held the named base fetched nothing, and so never counted as having asked every source.

**Fix.** It goes on fetching until it has signed, and shows its receipt after that. `status` names the three servers that the shard waits for. While they all answer, the same `recover` is not advised again.

**Cost.** A better disk that returns before the signature overtakes the `recover`, and the firms must sign another.

**Test.** `TestARestoreWhoseThirdServerFailsIsAdvisedAgain`.
