# Promises that had no row, or a lenient one

> **Current.**

[The last whole check](whole-check-at-58aba20a.md) listed what `blackbox` judged less strictly than the documents state it. Somebody who wrote none of the store added the demands below, and loosened none.
The figures are from two crowded cores. The package's tests plant a bad record for each new judge.

| Row | New demand | Seen |
|--:|---|---|
| 6 | No status may ever show an honest server exposed. Files on gateways' disks go to the verifier. Before, a gateway that did not answer, or was wiped, hid its proofs. | None was. |
| 11 | `truncation`: at most a tenth of growth in half a minute. | 1.1 to 1.5 MiB throughout. |
| 33 | `failover`: a median pause of at most 2 s, for each kind of fault. | 0.6 s killed, 0.7 s cut off, 1.4 s frozen. |
| 42 | `full`: writes fail at one member, and then at all three. | Each exited, blamed free space, and lost nothing. |
| 56 | `rot-unread`: the periodic check finds one flipped bit. `rot` spoils the values of a stopped server, which its start or any read can find. | In both runs the server stopped after five minutes, and named an old, full file. |
| 68 | Go's STM pays in every bank, through a tap that records its calls. | No breach. |
| 69 | `firms-down`: the README's table. | The seats give just that table. Just the shards that it allows stopped. |
| 18, 50 | `-union` judges [a union elsewhere](../docs/develop/machines.md). | Tried only against a lab on the same machine, so these rows still have no verdict. |

Row 62's judge excuses a get only for adds that were in flight, which is the design's own exception. The row now says so, and a planted get that misses an acknowledged add is caught.

## What failed on starved cores

With two to four unions on the same two cores, no answer was wrong, but service did not always return. That resembles H1265 and H1287. Nobody has shown that it is those.

- **`firms-down` broke rows 12, 13 and 35 with seed 3.** Two firms returned, and shards were still changing epoch or filling over two minutes later. Seed 1 had passed beside one light union.
- **`failover` broke row 33 with seed 3.** Ten calls failed, and the slowest took 5.7 s. One was refused after 4.5 s because "other writers kept changing" its key, of which the record shows no sign.
- Under `-union`, the transaction that opens 47 accounts twice got no answer in a minute, and once took 50 s. One `peak` broke row 13 after its overload.

## Wrong guesses

- **Row 11's tenth was first put in `steady`, and failed there.** That scenario needs six cores. On two it was answered between 940 and 2,260 calls a second of its 3,000, and the ledgers swung between 5 and 12 MB. The demand moved, unchanged, to a load that stays even. `steady` is as it was.
- The tap on STM first took every failed commit to have read its keys, and so reported nine false breaches of row 62. With repeatable reads, a commit has no else.

## Still not judged from outside

- A machine that is resumed from a snapshot of its memory, which row 6 excepts.
- A disk that is truly full. `full` uses the kernel's limit on a file's size, whose error is another.
- The periodic check's second and later files. It begins with any of four, so one run in four tries the newest.
- The rest of [the earlier list](two-whole-checks.md#what-is-judged-less-strictly-than-it-is-stated): rows 10, 63, 65 and 66, and payments in rows 32, 33, 38, 47 and 52.
