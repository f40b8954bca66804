# What grew with the data

> **Current.** The bugs were found by independent, model-run tests at 63a61d31.

No server had been run with over 10 GB, and the customer has 4 TB. Three scripts showed what would break on the way. Each was one of a kind, so we looked for the rest.

## Descriptors

A server opened every data file at its start, and kept it open. With `ulimit -n 200` it failed at about 180 files, and could not start again. Pebble kept up to 1,000 tables open besides, whatever the limit.

Now only the newest file of the log and that of survivors are open for writing. Readers share a cache of read-only descriptors, and Pebble gets one of the same size: a 32nd of the limit each, up to 2,048.
A miss costs an `open` and a `close`, beside a read that probably waits for the device. Should the process have no descriptor left, the cache gives up an idle one.

We did not raise the limit, or make files larger. Either only moves the failure, and larger files make collection coarser.

## Work that only a commit woke

A drained server deleted its copy in one batch, and then had nothing to commit. Three things waited for a next commit: handing the last writes to the index, the census that was put off by its own pacing,
and deleting files once their last reader had gone. So it kept all of its 800 MB. The scrubber hung on the same signal, so an idle server never looked for rot, and would not have stopped for it either.

The maintainer now has a timer. The server calls `Tend` at each tick, which hands over old writes and returns any failure. An empty commit each second would have done too, but would have counted as a sync in the server's pings.

## The time until damage is found

The scrubber checked one file in five minutes, so a pass over a year's data took 166 days. It began at a random file after each start, and never read the index's tables.
Now a turn takes a 2,016th of the files and of the index, so a pass takes a week at any size: 1.7 MB/s for each terabyte. Its place is a row of the index, which older programs ignore.

## Memory

| What | Was | Is |
|---|---|---|
| An import's set of keys | 76 bytes a key, or 300 GB for four billion | 262,144 keys in memory, sorted runs of 24 bytes a key in a temporary file, and a merge in 16 MiB |
| An import's list of batches | 8 bytes a batch | Each batch has its length before it |
| The verifier's `--records` and `--sum`, over a series of exports | Every key that had changed since the first | The files are merged, with one page of each in memory |
| A census's map of which pages name each file | 32 bytes for each file and kind of row of each shard: up to 3 kB a file at 25 seats | Only for the 256 emptiest files, the 256 newest, and those to be scrubbed. Any other victim waits one census |

A repeated key whose two lines are far apart is now named without its line. A Bloom filter would have grown with the keys too, and a temporary Pebble database writes each key several times.

## What still grows

- A start lists the directory and asks for each file's size: 16,000 calls of `stat` for a terabyte. It used to open and truncate each as well.
- A census reads every page of the index. It is held to a fiftieth of a core, so garbage waits longer on a larger server.
- A pass of the scrubber starts a turn only after five minutes of running, so a server that restarts more often than that is never checked.

Tests: `internal/disk/size_test.go`, and `TestAKeyThatComesTwiceIsFoundBeyondMemory`.
