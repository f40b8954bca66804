# One firm's flood fails the other firms' payments that need a lock

> **Current.** Mended in part: the test passes at every latency that was tried. The script passes on a calm host, with little to spare, and has failed on a crowded one. It is a case of H3404.

**Found by** an independent, model-run test, with the script `flood-starves-others-locks`.

**How it shows.** One firm has 2,000 callers pay among its own accounts. The others' plain payments all succeed, but take 12 to 15 times as long. So a key that they all put serves 3 or 4 a second, and not 60. At ead48d02, 46 to 50% of the payments that need it failed, after 9.5 s. With [a door for each key](bug-busy-key-refuses-late.md), which was undone, 83% failed.

**Cause.** A client may fill the servers until a step takes 250 ms, and every firm then has that delay. A guess: it arises in the processors' queues, where the firms' turns do not apply.

**What failed.** A client's gate of 400 ms left 39% failing, and [rooms](../rooms-for-transactions.patch) 81%.

**Mend.** Servers [pace the flood](../../internal/server/pacing/pacing.go) while it holds up another firm's locks. [The trials and the cost](../doors-and-shares.md#a-share-for-each-firm) are recorded apart.

**Test.** `TestAFloodFailsNoOtherFirmsPaymentsThatNeedALock` fails without the mend. On simulated servers, 300 callers of one firm raise the other's median to 7 s, and 15 of its 96 payments fail. It passes without the flood.

**It passed by luck at first,** and failed at about half of the latencies near its own. Pacing [began too late, and not at every server](../doors-and-shares.md#pacing-must-begin-before-the-others-door-shuts).
The test now plays twelve latencies, and five of them fail without that second mend. Each of its three rules has a test in `internal/server/pacing`.
