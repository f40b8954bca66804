# Ranges that paid for more than they returned

> **Partly superseded** by [exports-in-parts.md](exports-in-parts.md): an export is now shared in another way. Both were found by independent, model-run tests at 63a61d31.

Each figure is of four servers with 64 shards and 30,000 records, on three cores of a very busy machine. Each change ran three times, in turns with its parent.

## Deleted keys

A deleted key keeps a tombstone for ever, and a claim had to name every key. So the head of a queue cost a signed line, sent and compared, for everything that had ever left the queue.

A range now asks for *live* keys, which is a third kind of query. The proof of a false claim changes by one case: where the key's version is a delete, no line belongs. Exports still ask for tombstones.
That alone leaves the members reading each one. So a copy also remembers its 32 longest runs of deleted keys, and leaps over them. Its upkeep finds a run by an ordinary walk, and any new version cuts its key out.

| The first record, mean of five, in ms | Among live keys | Behind 30,000 deleted ones |
|---|--:|--:|
| Before | 45, 45, 40 | 724, 342, 371 |
| After | 40, 43, 55 | 20, 27, 25 |

We weighed two other ways, and built neither. A flag in the index's rows spares reading the versions, but still scans every row. An index of live keys costs a row for each insert and delete,
needs converting on old disks, and would have to be defended against false states like the other two. Runs are only in memory, and come from the same walk that a claim does.

What is left:

- The first range after a restart, or after entries are undone, pays in full.
- A run counts only at revisions from its newest delete on, and runs that touch are joined. So a range at an older revision pays in full too, at times even one that is only a moment old.
- Deleted keys that are scattered among live ones are still read, though no longer sent.

## Earlier versions

An export asked the gateway for each updated key's history by itself. That was an HTTP call, an ordered read of the key, and then the ask for versions. Where those had expired, a further call learned so, and such calls went one at a time.
The page's rows are signed, and name their earlier versions by hash, so the read proves nothing more. The gateway now follows those links for 64 rows at once, and sends up to 16 versions of each with the page.

| An export, in seconds | One version of each record | Two |
|---|--:|--:|
| Before | 1.0, 0.9, 1.0 | 6.9, 23.6, 7.0 |
| After | 1.0, 1.1, 1.0 | 2.3, 2.6, 2.6 |

Twice the signatures are to be checked, so two is about the floor. A server still gets one frame for each key.

## Sharing an export

`export --part` lets several machines fetch at one revision. Only the fetching must end within `history-window`. Joining and checking are still done on one machine, by one goroutine. We did not measure it on several machines.

With 60,000 records of 1 KiB in eight shards, before these changes, one run each gave:

| | Seconds | Processor time of the command | The gateway's | The servers' |
|---|--:|--:|--:|--:|
| List | 1.2 | 0.4 | 0.4 | 1.4 |
| Export | 2.5 | 2.4 | 0.6 | 1.8 |
| Import | 11.6 | 2.1 | 2.8 | 17.7 |

So an import is bound by the servers, which make two writes for each record with a history. Sharing it among machines would help only a union with more room than one gateway can use. It is not built.
