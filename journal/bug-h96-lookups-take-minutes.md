# H96: tens of thousands of receipts of a lost log take minutes to confirm

> **Current.** Open. No answer is wrong, and no data is lost.

**How it shows.** A witness is cut off while one client makes 80,000 writes, and then the leader loses its disk. If all the keys differ, the receipts are confirmed after 58 s, and more would take longer.
With eight keys it takes four minutes, and 32 receipts are given up. 40,000 writes to eight keys take over a minute too.

**Cause.** Each receipt is [looked up](bug-h23-receipts-wait-after-refills.md) in its key's history, at the cost of its firm's allowance. That is good for some 1,400 a second, and for fewer the further back they lie.

**What was tried.** Nothing yet. A larger allowance would let one firm take more of a witness's time. A walk that began where the last receipt's had ended would help busy keys, but not the others.

**Test.** `TestLongTensOfThousandsOfReceiptsAreLookedUpInTime`, which is expected to fail.
