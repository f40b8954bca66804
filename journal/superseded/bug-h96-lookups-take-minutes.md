# H96: tens of thousands of receipts of a lost log took minutes to confirm

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Lookups have an allowance of their own, and each goes on from where the last had come.

**How it showed.** A witness was cut off while one client made 80,000 writes, and then the leader lost its disk. If all the keys differed, the receipts were confirmed after 58 s.
With eight keys it took four minutes, and 32 true receipts were given up.

**Causes.** Each receipt is [looked up](bug-h23-receipts-wait-after-refills.md) in its key's history. Lookups had to leave three quarters of the firm's allowance, and a client reports only every second and a half, so most of that went unused.
Each walk began at its key's newest version. And one that found no shortcuts gave its receipt up after 2,048 versions.

**Fix** (`internal/witness/recheck.go`). Each firm has a separate allowance for lookups. A report keeps the links that it has passed, and a lookup begins at the nearest.
One that has read 2,048 versions says "not yet", and the next try goes on by its shortcuts. The 80,000 receipts now take 28 s with eight keys, and 27 s if all differ, and none is given up.

**Tests.** `TestLongTensOfThousandsOfReceiptsAreLookedUpInTime`, `TestLongReceiptFromThousandsOfVersionsBackIsConfirmed`.

**Cost.** A rogue firm can make a witness read 8,000 more versions a second.

**What is left** is [H97](bug-h97-lookups-have-a-rate.md).
