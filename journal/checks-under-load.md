# Late checks must not make more checks

> **Current.**

## The problem

Three firms of eight die in turn under load, and return together. At ead48d02, 19 to 59% of the calls still failed 25 to 40 s later. An independent, model-run test found that, and traced it. The trials, and the tables up to our choice, are its own.

A doubt that waited 2 s turned direct reads off. An overdue doubt was handed in. An unjudged hand-in was sent again. Witnesses replayed honest vouches. All that shared a fifth of a server, which stayed full.

| At 666 shards and 20,000 calls a second | Calm | Bad state |
|---|--:|--:|
| Direct reads a second | 14,000 | 200 to 2,400 |
| Hand-ins a second | 150 | 1,300 to 3,200 |
| Witnessing, of the servers' profile | 3% | 18% |
| Catching up | 1% | 10 to 14% |
| The council's cores | 0.2 | 0.4 to 0.6 |

The loop needed no stand-in and no move: with every shard at home, and after a pause of the load, it began again. Two bugs of accountability came from the same code. [A dispute was sent only once](bugs/bug-false-listing-behind-a-cut.md), and [witnesses dropped most handed-in answers](bugs/bug-handed-in-answers-pile-up.md).

## What was tried

[checks-under-load.patch](checks-under-load.patch) has these trials, one after another. They ran on three cores of a busy host.

| Switch; single runs | Failed in each 10 s after the return, %: 666 shards | 200 shards |
|---|---|---|
| None | 91, 82, 70 | 64, 59, 45 |
| No catching up, and so no moves | 66, 32, 50 | |
| No checks by clients | 51, 36, 35 | |
| No checks at all | 53, 7, 29 | |
| No turns for going home | 73, 66, 55 | |
| No checks and no turns | 60, 44, 6 | 44, 5, 0 |
| Direct reads despite late doubts | 75, 62, 80 | |
| Windows aim at 1 s | 91, 87, 71 | |
| Cheaper checks, and catching up only in turn | 81, 61, 59 | 36, 35, 37 |

| Build; three runs | Calls failed for, s | Shards away for, s | Failed from 25 s on, % |
|---|---|---|---|
| ead48d02 | 40+, 36, 38 | 40+, 34, 36 | 59, 19, 19 |
| No turns | 40+, 23, 25 | 25, 23, 24 | 22, 0, 0 |
| `cheap-checks` | 24, 32, 30 | 40+, 32, 32 | 0, 17, 4 |
| Both, and `remember-stalls` | 18, 16, 13 | 19, 17, 14 | 0, 0, 0 |

`cheap-checks` was no mend. It answered doubts with no bound, so a client could hold a server up. It checked fewer answers, paused the checks beside a stand-in for as long as calls were slow, and repeated a lone hand-in only after 16 s.

| For the pile of hand-ins | Largest pile | Left after 60 s |
|---|---|---|
| ead48d02 | 509, 362, 400, 265 | 33, 43, 27, 14 |
| A witness may reply "cannot tell" | 475 | 279 |
| That, and witnesses queue their challenges | 201, 524, 400 | 0, 0, 0 |
| Also one challenge for a whole ledger | 334, 693, 461 | 0, 58, 0 |

"Cannot tell" alone is worse, since those answers are then never judged. It would also need a new protocol.

## What we chose

**In the client,** [one queue](../internal/session/checking/queue.go) has the doubts, the results from beside a stand-in, the hand-ins and the disputes.

- An answer that only lateness has left unconfirmed is doubted, and only a sample is handed in. Before, 50 a second of each server's were. What is contradicted is handed in at once, in a lane of its own.
- A question is given up when its connection breaks, or its server has sent nothing for 3 s, or after 8 s. A late answer still counts. A member that had yet to run the entry is asked once more before the answer is handed in.
- A hand-in is repeated when a lost witness is back, and every 16 s. Four a second for each firm are repeated sooner. In its first 16 s a late hand-in used to be sent five times.
- No call waits for the file of hand-ins.

The 16 s cannot go. A client cannot tell a lost frame from a late one if no connection broke, and a lie must be proven within 60 s.

**In the witness:**

- Doubts have a share of time of their own, so cheap checks never wait behind dear ones.
- A vouch for an entry that the server ran only to catch up is compared with what that gave. It used to be replayed from the last checkpoint.
- Challenges for kept vouches [wait in line](../internal/server/witness/lines.go), and one answer settles all that need only the same entry.
- It tells the client when it has found a disputed claim true. The frame for that existed, so the protocol is unchanged.

**Shards go home at once.** [Turns](going-home.md) were meant to spare the returning server. But each wave costs every councillor a block, and the union runs on stand-ins meanwhile, whose results all need checks. A server still takes no seat while it is fetching in bulk.

## Results

The script `three-firms-return`, on four cores of a busy host. Unless the load is given, the script takes 60% of what it has just measured.

| Build | Calls a second | Calls failed for, s | Shards away for, s | Failed from 25 s on, % |
|---|--:|--:|--:|--:|
| Before | 17,998 | 40+ | 40+ | 46 |
| Before | 16,000, given | 29 | 30 | 6 |
| The servers' part alone | 16,000, given | 5 | 13 | 0 |
| With the client's queue | 26,295 | 13 | 18 | 0 |
| Later, in turns: the same | 45,026 | 23 | 22 | 0 |
| ead48d02 | 34,559 | 40+ | 36 | 31 |
| The same as before that | 53,462 | 40+ | 23 | **7** |

The script allows 5%, so the last run still shows the bug. We do not know how much of the difference in load is the host's.

**On a machine that is full as a whole, the mend did not help.** We ran seven to nine unions at once on 32 cores, three times for each build. The script showed the bug in all 18 runs of ead48d02, with 63 to 76% failing in 17 of them. It showed it in all 6 runs of this build that were not void, with 64 to 86%. Three more were void. That is no fair comparison, since this build had six unions of 80 servers beside it, and the old one two. Nearly all of those large unions failed before any fault, or never started, so they showed nothing.

The pile of hand-ins reached 126, and was gone 5 s after the last stall.

## What is left in a large union

The script `challenges-feed-on-delay` kills a third of 80 servers for 45 s. These are single runs, with [late challenges mended](bugs/bug-challenges-feed-on-delay.md) too.

| Cores | Build | Calm p99, ms | Calls failed for, s | Failed from 30 s on, % |
|--:|---|--:|--:|--:|
| 4 | This one | 92 | 10 | 0 |
| 3 | The same | 623 | 40+ | 56 |
| 3 | The same, with every complaint logged | 434 | 40+ | 99 |
| 3 | Stalls are never a ground for a complaint | 336 | 32 | 3 |
| 3 | With c7112fd7, which moves no seats for common stalls | 311 | 33 | 2 |

So replacement for stalls most likely kept it going, though the host was also quieter in the last two runs. From 15 s after the return, most of the logged complaints were "it keeps stalling", up to 250 a second, and next to none were of missing vouches or consents. The shards that served fell from 600 to 227 in the other run, while none went home.

What remains on three cores is most likely a lack of room. The calm union already takes 2.8 of them, at 1,600 calls a second. In the bad state no one part stood out in the servers' profile: 14% went to reports and the choice of members, 13% to decoding frames, 10% to sending them, and 7% to witnessing. Half of the examination of vouches was reading the log for other vouches of the same signer, which a witness does at each of its four looks. That is not mended. The last part of the patch has the switches, of which only `nostutter` gave a valid run.

## What it costs

- Witnessing may take two fifths of a server's goroutine, where it took one.
- With over four hand-ins of one firm open, one that is lost with no sign waits up to 16 s, and not 1 s.
- A hand-in reaches the disk up to a second later. Each server keeps 6 MB more of results after it has caught up.
- A server of ead48d02 never says that a claim is true. So beside those a dispute is repeated every 16 s, until either side is exposed.
- When a server returns, all its shards may stop at once. In one run on full cores that raised the p99 to 1.1 s.

## Wrong guesses

- That catching up needs a budget, or that late doubts should not stop direct reads. Neither switch helped.
- That a doubt should be handed in as soon as one member refutes it. That word is unsigned, so a rogue could fill an honest server's backlog, and stop direct reads in all its shards.
- That a dispute has ended when its challenge is answered. That shows only that the ledger exists, and nothing about the claim's lines.
- That a hand-in which was sent after a connection broke needs no repeat. It is lost as well, if the server was still away. A test of the queue found that.
