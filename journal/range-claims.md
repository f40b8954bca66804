# Exports from signed ranges, and an import that only creates

> **Partly superseded** by [claims.md](claims.md): pages are now sealed claims at one revision, and a false one is proven.

## The problem

The second design proved an export complete by walking the shard's trie. That is ordered by hashes, so an export of one prefix named every key of the union,
with an unsalted digest of its value. Its import logged an intent for each write, made five writes for a record, and caused 36 of the journal's 75 wrong answers.

## Pages

Two members now sign that a page has every key of a range, at the revision of a receipt. None of the rejected options below was built.

| Question | Rejected | Chosen |
|---|---|---|
| Where does a page end? | Each member counts to 512 by itself. Keys that were created after the receipt cannot count, so the work has no bound. | The first member stops when its budget is spent. The second is told the end, and sends only a signature. |
| Are old versions in the claim? | Yes. But each server expires them by its own clock, so honest members would disagree. | No. They come from the history endpoint, and are checked by hash from the signed row. |
| How is a key's version at a revision found? | The last row of the index at or below it. A row that has expired would look like a key that did not exist. | From the trie, or from the link in the first later version. Whatever is missing is a refusal. |
| What of keys that the reader may not see? | Filter them out. A page's end and length would then tell of them. | The access rules become spans, and the server reads only those. |
| Who says which revision a point has? | The caller, who could have a member sign for the future. | The query carries the receipt, and the member checks it. |

The price: two colluding members can leave a key out unnoticed, which the trie's proof did not allow. No proof is yet built from a false claim, and claims are not in
the server's chain of seals. Pages are read on the server's one goroutine, at most 1,536 keys at a time, and what that does to other calls' latency was not measured.
`--since` scans the index by key, whose rows have the revision, and looks up only the keys that changed. The index by revision is not used.

## Import

Every write has a condition that cannot come true again, so a batch can be repeated with no intents. The file is checked into a spool first. One bookmark for each
series keeps exports of changes in order.

- A history under `.imported/` and the hash of its key would have escaped the key's access rule, with the old unsalted digests in it. It now lies under the key itself.
- A deleted key could be carried over only by a put and a delete, and a crash between them leaves a record that never existed. So the reference now lets
  a delete leave a tombstone if its condition is that the key has never been written.

`go test ./internal/transfer -run none -bench Import -benchtime 1x` loads 50,000 records of 200 bytes into 4 servers with 16 shards. All processes shared 4 cores of an
AMD EPYC whose other cores were overloaded. Records a second, in three rounds:

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| Plain inserts by the Go client, with no gateway | 21,429 | 21,926 | 22,353 |
| Plain inserts by HTTP | 6,347 | 5,941 | 6,149 |
| Import of JSON lines with no history | 20,267 | 20,692 | 15,349 |
| Import of a signed export, with history | 5,963 | 6,486 | 6,560 |
| Export, with its check | 11,716 | 11,531 | 10,943 |
| Listing | 18,427 | 22,656 | 18,353 |

So an import with history matches inserts through the same gateway, but has under a third of the Go client's rate. It checks the file first, and makes two writes for a record.

## From the second design

The released programs alone do not suffice: their `list` leaves out deleted keys, and only their export has those. Reading that format in the new programs would keep
the old charter, versions and trie alive. So `ledgerwatch-convert`, in the old core, prints an old export as JSON lines, and `rehearse migrate` builds it and the release from git.
The converter also carries on the histories that the old union had itself imported. The rehearsal does not cover those.
