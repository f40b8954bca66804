# K26: deleted keys make a prefix unlistable

> **Current.** Open.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** Behind 800,000 deleted keys, a page of one record always got 503.

**Cause.** Deletes are kept for ever. The client fetches and drops each, and every try starts afresh.

**To try.** Let a page end early and say where to go on. Callers now go on after the last record, so that changes the API.

**Test.** `TestAPageCostsLittleBehindDeletedKeys`.
