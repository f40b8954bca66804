# Reading a whole shard while it changes

> **Superseded** by [range-claims.md](../range-claims.md): pages are signed ranges of keys, and imports have no intents.

**The problem.** Records could be neither listed nor moved out. With versions (`replica/version.go`), a record leads to its key, and two firms sign for a shard's root and newest version in an ordinary read. What is hard is time. A shard of the
intended size has 2 GB, so a walk takes a minute or more, and a value is deleted ten seconds after it is replaced. A root lasts for `retention`, which an interrupted export can outlast.

## Holding nothing still

1. **Pin a view of the disk for each walk.** It is the usual way. But a pin keeps garbage for as long as another firm's client likes, dies with its server, and ties the walk to one replica, which may be the rogue.
2. **Have the reference sign each page**, as a read. Then every page is replayed by two witnesses, on the path of all other requests, and the pages are of different moments.
3. **Walk at a root, and then roll forward.** A value that has gone is owed. The walk reads heads again and takes the changes since, until all that is owed has been replaced.

Only the third was built. Servers and gateways keep nothing, so any page comes from any replica. It brought three things that we had not asked of it. An export since an earlier one is the same rolling forward, with no walk. A record that has not
changed is the same under every later root, so a walk goes on under a new root when its own has gone. And the code that checks a file knows which page must come next, so it also steers the export, and resuming is checking the file so far.

A rogue could leave out a value that is not replaced, and it would be owed for ever. So the exporter reads each key whose value is missing, and asks for the page again if that is still its revision. Our first plan was to fill such values in. That needs
a bound on the page's new size, and a way to cut a page, for a case that only a rogue brings about.

One file with the shards' blocks interleaved was preferred to a file for each shard. An auditor gets one thing, and several servers still read at once.

## What it costs

`docs/export.sh 200000 1024 2000` runs four servers, their gateways, 2,000 operations a second of the peak mix, and one export after another, all on three shared cores. Each row is three runs of a minute.

| | A read's median, ms | Its p99, ms | One export, s |
|---|---|---|---|
| No export | 5 to 9 | 15 to 22 | |
| A server rests for as long as it has read (9ed321a) | 22 to 23 | 71 to 74 | 5 to 10 |
| And up to 64 times as long as its processors fill, with the file sent to the disk as it grows | 22 | 42 to 43 | 9 to 15 |
| The same without the latter (12e4a18), on later code; with no export that gave 8 to 10, and 19 to 24 | 22 to 26 | 53 to 60 | 6 to 19 |

We had thought that half a core for each server was modest. On this machine it is two cores of three. Resting by the load mends the tail, and not the median. That is probably the batch interval, which lengthens when the processors are crowded,
whoever crowds them; the gateway and the command use the same cores here, and do not rest. No call failed or was wrong. Sending the file early went because the project had just dropped that system call
elsewhere, for want of a gain. The last two rows suggest one here, but differ in other code too.

With no other load, and values of 100 bytes (`docs/export.sh RECORDS 100`):

| Records | Machine | Export | Its memory | Listing | Verifying |
|---|---|---|---|---|---|
| 100,000 | 3 shared cores, 4 servers | 1.1 to 1.2 s | 40 to 44 MiB | 0.8 s | 0.3 s, 20 MiB |
| 700,000 | The same | 7.1 to 7.5 s | 41 to 43 MiB | 5.6 s | 1.3 s, 28 MiB |
| 10,000,000 | 32 cores of an AMD EPYC, 8 servers (006f33d) | 99.6 s, so 100,000 a second | 47 MiB | 64 s, 54 MiB | Not run |

The last row is one run: we stopped the script during its second export, before it came to verify the file. The command used 0.7 of a core, so the limit is probably that eight shards are read at once, each a page at a time. A record takes about 475 bytes
besides its value. Importing 63,000 records of 1 KiB took 18 s on the three cores, which two unions shared.

## What a prefix cannot hide

Keys are placed by hash. To show that no key with a prefix is missing, a file must show that every other key lacks it, and the shard's chain of versions cannot be followed past a version that is hidden. The alternative was a file that is complete on the exporter's
word. Members can already read every key in the logs, so we kept the proof, and say what the file shows. For the same reason a listing reads every key.

## Importing history

Old versions cannot be written again: their values are gone, and their signatures are for another union.

1. Leave them in the file. It costs nothing, but the new union then knows nothing of who wrote what.
2. Add a field to the imported write, naming its last old version. That changes the reference, and still needs the file.
3. Keep each key's proof in the new union, with the receipt and the path of nodes: about 5 KB for a record of 1 KB.
4. Keep each key's signed versions in a second record. That doubles keys and writes, and adds about 400 bytes.

We chose the fourth. Merging into that record is idempotent, so resuming and later exports need nothing special.
