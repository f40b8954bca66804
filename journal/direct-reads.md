# Direct reads

> **Partly superseded** by [asking-again.md](asking-again.md): a member now answers from its synced state, and hot keys are read directly too. Since [dated-gets.md](dated-gets.md), only undated gets go this way.

**The problem.** 79% of the peak's calls are gets. Each took an entry, three vouches and two hops between servers. At 190,000 calls a second one machine had a p99 of over 90 ms at best.

**Now** a get goes to all three members at once, and each signs an answer under its batch's seal. [The threat model](../docs/threat-model.md) has the rule.

## What it gains by itself

Commit f6786a99 against the same with one line changed, so that no get is direct or shared. One 32-core machine, `bench --shifting`, three runs in turns, of 5 s for 8 servers and 8 s for 24.
The host withheld processors during the first two runs without and the first run with, so only the last pair is fair. Each cell has the runs in order.

| Servers, calls a second | | Median read, ms | Worse p99, ms | Server µs a call | `commitment_ratio`, % | `audit_ratio`, % |
|---|---|---|---|---|---|---|
| 8, 6,400 | without | 4.7; 2.6; 1.6 | 29; 11; 5.2 | 1,286; 1,232; 1,146 | 95; 95; 94 | 0.3 |
| | with | 1.2; 0.9; 0.7 | 9.6; 6.4; 5.0 | 986; 958; 845 | 69; 68; 67 | 0.4 |
| 24, 100,000 | without | 98; 51; 14 | failures; 195; 40 | 159; 141; 169 | 69; 75; 85 | 0.9; 0.8; 0.8 |
| | with | 18; 8.7; 8.2 | 69; 34; 37 | 142; 161; 159 | 65; 70; 69 | 1.1 |
| 24, 190,000 | without | 345; 234; 33 | failures; failures; 94 | 97; 86; 96 | 56; 57; 72 | 0.6 |
| | with | 94; 16; 16 | 327; 55; 50.3 | 76; 91; 91 | 55; 62; 62 | 1.3; 0.8; 0.9 |
| 24, 260,000 | without | 1,514; 536; 77 | failures; failures; 300 | 109; 85; 74 | 56; 54; 62 | 0.7; 0.6; 0.4 |
| | with | 554; 30; 31 | failures; 103; 114 | 80; 69; 70 | 51; 58; 58 | 2.6; 0.9; 1.1 |

*Failures* means over 1% of the calls. Of the gets, 90 to 93% were direct at 6,400 a second, and 52 to 60% at 190,000.

We expected a large saving of processor time, and at the peak it is 5%. A server batches by how full the machine is, so what is saved becomes shorter batches: the wait halves.
**The cost** is the client's at a light load, 393 µs a call against 284, since it writes and reads three frames for one.

**Missed.** The writes' p99 at the peak is just over 50 ms on a calm host. `commitment_ratio` is 62%, against a target of 50%: 1,025 bytes a call, down from 1,330.
By arithmetic, direct answers are about 270 of those bytes. The rest is the ordered path, where a client gets about one write from each leader in a batch, and so shares no seal or path.
Reads through a gateway were not timed.

## Choices

Only the one that says so was measured by itself.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is signed? | A kind of vouch of 148 bytes, with the record's hash. Forks, late vouches, short bases, retreats and challenges apply to it unchanged | A bare vouch beside the answer: two rogues could pass that off as a stand-in's, in a false receipt |
| Does it name a state root? | Yes, for 35 bytes | Without, a member that vouches for no results could never be convicted |
| One statement for a client's batch? | One parcel, with one seal and one path, whose leaves are the answers | One flat statement: a receipt would show every read of the batch. One hash of request and record saves 24 bytes, but nobody could open a follower's lie |
| How is an answer judged? | Its get is run as an entry of its own, after the named point | A second form of segment, challenge and excerpt |
| When are signatures checked? | Always, in the batches that other frames use | Only on disagreement. A gateway hands out a receipt with every get, and one rogue could spoil them all. Verifying was under 6% of a busy client's time, with four servers |
| From which state? | The newest, if the key's last write is synced. Otherwise the member declines | The synced state: it would take a second view of locks and records |
| Hot keys | After one failure a key is ordered for 200 ms, and for as long as it is found just changed. It then shares the entries that its writes make anyway. Gets of one key that begin between two batches share one request | The middle of three versions: it needs a second round to be final |
| No room in the window | The read waits in the queue, and is still direct | At first it became an ordered read, so an overload made itself dearer. Offered 40,000 calls a second, 98% of them gets, three crowded cores answered 24,000 before and 37,000 after this and the renewal of hot keys. One run each |
| Are answers logged? | They are under the chain of seals, but the log keeps only the seal | Nothing would read them: 2.5 MB a second for each server, by arithmetic |
| Who sends the value? | The leader, which is always full | |

## What the design had wrong

It said that three equal records, each synced, are final. The model agreed, because there a version *is* its ledger. But a real record names its entry only by index.
A leader can fork, and put one write second on both sides. All three then give one record, and a follower may still give its side up for the other's first entry alone.
So an answer has the ledger's hash at the record's entry, unless its member knows of a receipt. The model has that as `answer-entry`, and finds the loss without it.

We also wanted a get's revision never to go back, by taking the lowest *synced* clock. The same fork defeats that, so it is the lowest clock with a receipt, and may lag.

## What checks it

Three in four of the simulator's gets try the direct path. Its oracle tries to convict honest servers with their answers, and demands that what was read is on three disks.
2,500 seeds, with 119,000 direct reads, broke no promise. Nor did 139 with readers and 40 with payments. A run of 600 with both was stopped unfinished after 37 minutes of processor time. Ten planted bugs were all noticed: the model's rules, and `answer-pending`. `answer-full` stands for its `reach-base`.
Storms took 1,294 seeds to notice `answer-epoch`, so that has a scenario, like three others.

The client at first handed in only answers that no other member seconded. Two colluders beside an honest full member would have gone unproven. It now goes by what the ordered path found.
