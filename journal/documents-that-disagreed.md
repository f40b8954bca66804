# Fifteen places where two documents disagreed

> **Current.**

An independent, model-run reading of the documents at 13fd760d found them. We mended the product wherever the stronger statement could hold.

| Matter | Settled by |
|---|---|
| Idempotency keys last a day, or an hour | A day, but for rules 1. The API's description, the changelog and `--help` now say so |
| Any lie leaves a proof | More kinds now do. The threat model and the known issues (A3501) have the rest, and `--help` speaks only of false results |
| Two honest servers suffice, even on an old disk | Not if the disk has gone back unseen. The README now says so |
| Which losses are excused | The threat model lists them. `docs/promises.md` says only what the check from outside excuses |
| A proof shows hidden keys | Clients that may not read them get no such proof (K10). Servers do, since a replay needs its inputs |
| Rows 21, 45 and 54 against the threat model | 54 is mended (K5). The other two hold on the threat model's conditions |
| Every result has a receipt, and every reply is verified | Not at a revision, and a read's signatures are sampled. The guide and `--help` now say no more than that |
| A stand-in keeps no records and signs no results | The README and the client's comment now say so |
| Strictly serializable, or serial by revision | The stronger: K6 and K4 are mended |
| Clocks need not agree | The stronger: shards go by the union's time |
| Times for locks, failover and overload | The guides give the usual time, and `docs/promises.md` the limit at which its check fails |
| The peak is carried, or broken | The README says that the target is missed, with the figures. H1560 is fixed |
| An add with no floor | The guide now gives the Go client's default |
| nginx refused large transactions | Mended: H2103 |
| The cause `frozen` | It is in the API's description, [at the second try](bugs/bug-w3500-a-cause-that-was-not-described.md) |
