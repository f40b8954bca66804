# C2044: a stand-in exited when its fill ended

> **Current.** Fixed. Found by an independent, model-run test of storage.

Transactions wrote 1.1 GiB while a stand-in filled. It then ran those entries and stored their checkpoints with no commit in between, and the disk refused the batch. Each start did the same.
Catching up was bounded in entries and in time, and not in bytes.

A copy that is behind a final checkpoint now runs nothing while 16 MiB wait for a commit, at a start as later. Members that keep up are never held back by that.
It goes on at the next step, so at worst it stores 16 MiB in each tick of 50 ms.

Test: `TestWhatCameDuringAFillIsStoredInBoundedBatches`. Without the bound, one batch has all its 72 MiB.
