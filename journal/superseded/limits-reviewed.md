# The threat model's limits, reviewed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A limit that breaks one of the four promises, and can be mended, is a bug.

At fc58454 [the threat model](../../docs/threat-model.md#every-limit) had 56 limits. Many had been written down after a failing run, in place of a mend. We went through them again, numbered in their order of then.
A mended one has its tests in the account that is linked. The other verdicts are from reading. Harm that a rogue does by a fork counts against P3, and not P1 or P2: the design proves such a rogue, and does not mask it.

## Mended

What each mend leaves is still in the threat model.

| Limit | It broke | Mend | What is left |
|---|---|---|---|
| 7. A leader keeps a follower out | Its own text | [H20](bug-h20-follower-kept-out.md) | It may lead slowly |
| 8. A snapshot after a fork | Confirmed writes | [descent.md](descent.md) | Nothing |
| 9. A snapshot comes slowly | No promise | [H20b](bug-h20b-refill-without-end.md) | A refill at 1 MiB a second |
| 11. An honest replica is ignored | Timely confirmation | [H13](bug-h13-follower-blames-its-absence.md), [H14](bug-h14-ignored-replica-gets-no-writes.md) | The rogue's case, below |
| 12. A newer process for one peer | True reads | [H22](bug-h22-true-receipts-given-up.md) | They wait |
| 14. Floods | The limit on memory | [H18](bug-h18-reports-stall-a-server.md) | A firm's shares |
| 15. Relayed challenges | P4 | [A8](bug-a8-relayed-audits.md) | Witnesses may suspect until their turn |
| 22. History while seats move | Old versions | [L6](bug-l6-history-erased.md) | The other honest copy must survive |
| 24. A copy from a planned stop | P2, P3 | [W4](bug-w4-farewell-in-a-copy.md) | A snapshot of the machine's memory |
| 28. Three disks lost | P2 | [W1](bug-w1-three-empty-disks.md) | The shard waits |
| 29, 30. Disks lost after a move | P1 | [L2](bug-l2-leaver-erases.md) | The leaver's copy may be the only one |
| 48. An eviction after a fork | P1 | [L9](bug-l9-giving-way.md), [A19](bug-a19-unpublished-amendment-spreads.md) | Writes that were not confirmed |
| 50. An eviction ends a pursuit | P3 | [A14](bug-a14-fork-whose-witness-is-evicted.md) | A server that is switched off |

## Bugs with accounts of their own

Each account says how far it is mended, and [the known issues](../../README.md#known-issues) list what is open.

| Limit | Bug |
|---|---|
| 1, 2. A hidden log, and a lie that nobody acts on | [P5](bug-p5-liar-hides-its-log.md), [A4](bug-a4-lie-forgotten-at-restart.md), [A5](bug-a5-backdated-lie.md) |
| 5. A crash while another is down | [P14](bug-p14-crash-while-another-is-down.md) |
| 11. A rogue confirms nothing | [P29](bug-p29-witness-that-confirms-nothing.md) |
| 26. One disk lost, and one a little old | [P16](bug-p16-two-old-disks.md), [W2](bug-w2-a-shard-that-went-back.md) |
| 33. Signatures from before a lost disk | [L7b](bug-l7b-kept-signatures-again.md) |

## They stay

| Limit | Why it is no bug |
|---|---|
| 3. A fork | A proof follows. To prevent its harm takes four replicas |
| 4, 6, 10, 16, 17, 18, 52. A move or a catching up is dragged out | Only time is lost |
| 13. A witness never compares | A full verified log stops a replica from joining, which the rogue can do by withholding its grant |
| 19, 20, 21. Old versions, dates and readers' names | No result is false. To know more takes a trusted clock, or a signature on every read |
| 23, 32. A rogue, and a lost disk | No honest member has the write, or the signature |
| 25, 27. An old disk beside a rogue; two lost disks | The shard waits, and gives no wrong answer |
| 31, 45, 46, 47. A receipt cannot be compared | `Confirm` waits or fails. It never says what is false |
| 34 to 38. Two or three rogue firms | They are a quorum of the shard, or of a move |
| 39, 40. Stolen keys of a quorum; two amendments with one number | The firms together are the root of trust |
| 41, 42, 43. Beyond `retention`, a disk's room, or `grace` | Logs must be dropped some time |
| 44. A witness has skipped | The other has replayed that part, so one rogue gains nothing. Two are proven later (`TestLieOfTwoFirmsInSkippedHistoryIsProvenAfterTheReturn`) |
| 49, 51. A waiver, or a restore | The firms sign for the loss. One rogue [cannot have `status` ask for it](bug-a18-waiver-on-one-holders-word.md) |
| 53 to 56. Secrecy, quotas, "no effect", a status | Never promised |

One limit was worse than it said. A rogue that has elections fail could stop any shard for good: [H34](bug-h34-elections-spoilt-in-turn.md).

## What one firm can make a member spend

Each such figure in the threat model comes from one of these tests. Its other numbers are time-outs and counts that the code sets.

| Figure | Test |
|---|---|
| Processors for decoding | `TestOneFirmDecodesOnFewProcessorsAndHoldsUpNoOther` |
| Half of the workers | `TestSlowJobsOfOneFirmHoldUpNoOtherAndThoseOfAllHoldUpNoDefence` |
| Half of a server's main goroutine, and 40 ms of a batch | `TestOneFirmsServersDelayNoBatchAndTakeOnlyTimeThatIsSpareOrTheirs` |
| An equal share of requests | `TestFirmsGetEqualSharesWhateverTheSizeOfTheirBatches` |
| An eighth of a gateway's goroutine | `TestOneFirmCannotFillAClientsEvents`: 7.9 s of a minute |
| Sixteenths of the memory, and 256 MiB with no limit | `TestOneFirmsAccountsFollowTheLimitOnMemory`, `TestOneFirmsServersShareWhatMayWaitForThem`, `TestLargeFramesThatAreHeldBackTakeBoundedMemory` |
| A connection | `TestConnectionHoldsNoMoreThanItIsChargedFor`: 1,088 KiB |
| All floods at once | `TestLongOneFirmSendsEveryFloodAtOnce`: 421 and 307 MiB and 0.7 s on two cores; 506 and 305 MiB and 3.7 s on four that other work had overloaded |
| The same, with the largest frames | `TestLongOneFirmSendsTheLargestFramesToServersWithTheLeastMemory`: 310 to 353 MiB of 384, up to 450 at a gateway, and 1.9 s, on two or three cores |
| Nine servers at a gateway | No test keeps this. Once, those frames from nine of 36 servers, for 20 s, took a gateway to 1,047 MiB |
| What firms leave for another | `TestFirmsThatFillTheirAccountsLeaveRoomForAnother`, `TestLongSevenFirmsFloodAServerWithTheLeastMemory` |
| Many connections | `TestLongManyConnectionsThatReadNothing`: 123 MiB on those four. It was 146 before connections were charged, so it measures, and shows no fix |

Gone are 16 GB of receipts at a gateway, which was arithmetic and no bound, and 32 bytes for each write or entry, which was arithmetic too. "Its clients get an eighth" was not true of their requests.
