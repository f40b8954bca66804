# One scheduler in each server, and credit for clients

> **Current.**

## The problem

Most of what controlled the flow of calls took delay for its signal, and some of it caused delay.

- A server had two schedulers: an admission queue for clients' calls, and turns for other servers' frames. The first took 2,048 calls in each batch, so next to nothing waited there.
- Steps that release locks queued like new work. Calls carried no deadline. `Busy` had no reason, so a wait for the time halved a window.
- A client could not tell a slow way from a queue ([H1265](bugs/bug-h1265-late-answers-taken-for-a-queue.md)). It had three guesses: the quickest answer, a steady delay, and an overdraft.
- A direct get that was late took the ordered path, though that needs the same three servers, and its slow member was then avoided for up to 30 s.
- In an overload the oldest calls were shed, so those refusals came after a quarter of the time-out ([H3242](bugs/bug-h3242-late-refusals.md)).
- Work took no time in the simulator, which could thus show none of this.

## What was built

**Scarce processors in the simulator** ([processors.go](../internal/lab/sim/processors.go)). Each frame, call, entry, signature and sync costs time, and a server works in rounds under the real scheduler.
The costs are rounded from profiles of the peak. It has no shared cores, no batch interval, no cost of doubts, and not the bound on a firm's waiting calls. Scripts use it, and the random storms do not.

**[The scheduler](../internal/server/admission/admission.go)** has one rule: each firm gets a quantum of measured time for each class in each round. The firms that make calls share the quantum for those, so a firm that is alone gets long rounds.

**The protocol.** A call says how long its caller still waits. `Busy` says whether the server is full, a rule keeps the call out, or a get cannot be read directly, and only the first narrows a window.
Replies carry credit, unless a call of the firm has lately waited two rounds, or 120 ms at a leader. With credit, a steady delay lengthens a window's target however long it is, and not only up to 750 ms.

Credit is one bit, and no number of calls. A number would have to cover the round trip, which the server does not know, and a stalled shard's calls would use it up.

**The client** lets a get wait up to a second for a member that is replying to earlier gets in order. Its windows and backlogs stay, as they beat their replacement.

Deleted: the admission queue, the turns, and the bound on a batch's calls.

## Figures

Eight servers and 64 shards on two cores of a quiet machine, by `internal/lab/overload.sh`, three runs each in turns. They carry about 20,000 calls a second with no refusal, and more in larger batches.

| | Served of 45,000 a second | Refusals' p99, s | Served of 9,000, with one core gone for half the run | Refusals' p99, s |
|---|---|---|---|---|
| The old controllers (661c9fb2) | 19,595; 32,379; 29,736 | 1.5; 3.5; 3.2 | 8,081; 8,403; 8,219 | 3.1; 3.4; 3.3 |
| The first version | 26,140; 26,330; 27,448 | 0.9; 1.0; 2.9 | 7,380; 7,318; 7,954 | 4.0; 4.0; 3.8 |
| The old controllers again | 16,840; 29,145; 34,110 | 2.0; 2.9; 3.4 | 7,786; 7,587; 8,601 | 3.2; 3.8; 3.4 |
| Today's scheduler, with the new client below | 25,566; 30,661; 16,242 | 2.9; 2.9; 3.8 | 8,075; 8,044; 2,949 | 4.1; 3.9; 4.6 |

In the last row's third run the host withheld 242 processor-seconds. Only there were answers not normal within 2 s of the end.
**What stands, today's scheduler with the old windows and backlogs, has been measured only in the simulator,** and not at the calm peak.

In the simulator, where four servers carry 2,100 calls a second and calls have 5 s:

| For 8 s | Served a second | Gets that stayed direct | Refusals' p99; worst | Another firm's p99 |
|---|---|---|---|---|
| Three times the capacity | 2,533 | all but 29 | 1.3 s; 1.4 s | 0.52 s, and none failed |
| Half the speed, at two thirds of the former capacity | 986 | all | 2.5 s; 2.7 s | 0.55 s, and none failed |

## What failed

| Tried | What happened |
|---|---|
| **A new client** (the parent of the commit that added this row has it): a flat target of 1.25 s with credit, no overdraft and no steady delay, and shedding the newest calls by the present rate | In the simulator a flood's refusals had a p99 of 0.37 s, and `TestRefusalsArePromptAsAnOverloadBegins` passed. On real processes 1,004 to 2,315 calls a run ran out of time, against 0 to 50, and a light load's slowest calls took twice as long. On shared cores the queue is the kernel's, so servers gave credit all through a flood. When the host withheld time it collapsed, with 59,202 failures. It was deleted |
| Room for new calls that halves while a round takes over 20 ms, down to 64 calls. No overdraft, and credit that only doubled the delay seen among few calls | The second row above. On shared cores a round is long because the process waits for its turn, so the room stayed at its floor. A call there costs 300 µs in thin rounds and 80 in full ones. A pause of the process also put a firm 100 ms in debt |
| A floor of 256 in weight, or of 2,048 | Four servers on one core, offered 18,000 a second, served 12,771 and 15,618 with the first, and 16,536 and 15,767 with the second. The old code served 14,965, 12,095 and 17,404 on that crowded machine. In the simulator 256 served 17% more than 64, and doubled the other firm's waits |
| A fixed 4 ms of calls for each firm | In the simulator the other firm's p99 fell from 562 to 169 ms, but a flood was served 26% less |
| Without credit, a target of what answers took with it | `blackbox -only surge` left 34,316 calls in doubt, and passed once that was deleted. These are single runs, and the old code left 15,273 on the same crowded cores |
| Foreseeing a shard's wait by its present rate, after a quarter of the time-out | A mild overload's refusals had a p99 of 0.8 s, and not 3.3. But 1,442 to 1,659 calls were refused in [H1503](bugs/bug-h1503-h1821-refusals-after-an-outage.md)'s slow spell, which looks the same until it ends |
| Forgetting a backlog's late calls whenever its queue empties | No test noticed |

## H3404 is still open

`blackbox -only pay-overload` puts all processes on two cores. The queue is then the kernel's, and no server's door sees it: other firms' puts took about 200 ms with either version, and 27 to 38 of some 450 payments ran out of time behind locks.
With every client's target cut from 250 to 40 ms, and no credit, no payment failed, in one run. So the flooder must be held to a shorter delay than it is.
That target cannot be everyone's, as a disk that syncs in 30 ms would close the windows. A server could pace a firm that makes most of its calls while its process is short of processor time. That was not built.

## Not built

- **A budget for retries.** In floods of real servers, mostly under 2% of the calls were sent again or probed, and about a tenth or more only in the worst seconds. Resends already count in the window.
- **One queue in a client.** It still has its entrance, and a backlog for each shard beside that of the whole. Line-ups get equal windows, so a busy shard's queue grows several times as fast as the whole's. One queue in order of arrival should make waits foreseeable, and may end H3242.
- Filling, claims and the witness still have their own shares of the goroutine, outside the scheduler.
