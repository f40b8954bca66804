# Small asks with large answers

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

## The problem

Each firm had its share of a server's requests, replay and disk reads. A fresh check, by tests, found work that no share covered. None of it left a proof, as all that the rogue sent was valid.
`docs/audit/traps.md` names the tests. Three mistakes recurred.

| The mistake | What one firm could do |
|---|---|
| We weighed what came in, and not what it asked for | 4,096 reads in one frame could name 4 GiB of values. An answer to a challenge was sent from memory as often as it was asked for. Both tests stopped counting at 640 MiB in one batch. |
| We counted things, and not what each costs | A parcel of 28 MiB took 641 MiB to decode. 300 receipts kept 301 MiB alive in a client. 50,000 signatures in a correct run held a witness for 1.9 s. |
| We bounded a member, a parcel or a connection, and not a firm | Thirty servers had thirty times the room for false answers, and for receipts that nobody had asked for. |

## Options

| For | Option | What became of it |
|---|---|---|
| Answers from memory | Drop them once a firm has had so many bytes | Only for gossip. A rogue can have an honest firm's members relay its challenges, and so could use up that firm's bytes, and have an honest server suspected. |
| | **Each keeps its turn for one batch** | Chosen. Nothing is lost, and the firms already take turns. |
| Values | Weigh a read as if it found a MiB | Dropped on paper. Nearly all find a few hundred bytes. |
| | **A batch has 64 MiB for a firm, and its clients ask for the rest** | Chosen. They already did for a value that was missing, and a connection's queue dropped as much before. Relayed calls have a bound of their own, or a client could make an honest leader seem to withhold a value. With a limit on memory a firm [now has less](superseded/bug-c31-values-beyond-the-limit-on-memory.md). |
| Decoding | Charge its time to the firm | Dropped on paper. On a full machine every frame seems slow, and honest firms would be held back just when they must not be. |
| | **A firm decodes only so many frames at once, and a parcel has at most 4,096 items** | Chosen. No honest parcel ever had more. |

Five tests had sent parcels of more items than that. Four now send as many in all, or the largest that is allowed. The fifth, `TestHugeParcelDoesNotMakeAnAnswerDear`, has a sixteenth of the parcel and allows 64 MiB where it allowed 400.

## Two more

- **A server took in fewer requests while its audit was behind, whichever firm's run it was behind with.** So one endless correct run could slow every client of that server. Now it takes a backlog of two firms, which is the rule
  that a server already had for its witnesses' complaints. We found this by reading, and did not measure the harm.
- **Send challenges were answered out of turn.** In simulated time, 37 MB of them in one batch made the feed to the honest follower too long for a frame. They now take turns with all other challenges, and a batch logs two at most.

## A second check

Another fresh check found seven more, each by a test that did the harm. `go test -v -run NoKindOfFrame ./internal/server` now prints what a flood of each kind of frame costs, and fails for a kind that it has not tried.
The dearest to handle was `News` with false moves, at 8.5 ms.

| What was shared | Measured | The rule now |
|---|---|---|
| The debt of a batch that exceeds a seal's room | After one batch of 4,096 junk calls, at the least room, another firm's read waited 259 seals | All firms make up for one seal's room. The rest is the sender's firm's debt. Dropping the debt would have let large batches defeat the throttle. |
| The back-off of campaigns, which any request to join ended | With a round trip of 260 ms or more between the honest two, no leader in 60 s. At 200 ms they still elected | One peer's requests end it once in 10 s. |
| A client's queue of events | With 10 ms for a frame, one firm took all of its time, and another's frame waited 2.9 s | Frames that are not routine take a firm's places and an eighth of the time, as clients' do at a server. |
| Memory for connections | 3,654 MiB waited for 29 servers of one firm. A large frame that was held back was not counted at all | The bounds are a firm's, and last until the frame is handed over. Each connection keeps 256 KiB of its own, so that a firm's stalled machines cut off none of its others. |
| Honest members' turns at a challenged server | With 100 clients as relays, and 0.2 s to build a segment, an honest server was suspected | Relayed audits, and send challenges, have turns of their own. A relay that has suspected in vain gives that firm's audits six times the patience. |
| The last 64 late answers | Twelve held 144 MiB | They have 32 MiB, besides the newest. |
| A witness's line on a client's shelf | Behind a silent witness, the other was never shown receipt 513 of 30,720 | A receipt that both have yet to confirm goes in the line of the one that did not countersign it. |

Giving every relayed audit the longer patience would also prevent the first suspicion. We chose not to, since it would delay the true suspicion of every server that withholds its log.
At the intended shape only about sixteen members relay to one server, so that attack needs many clients, or slow machines.

Two guesses were wrong. Asks for snapshots are bounded by peer and not by firm, but the charter seats only one or so of a firm's servers beside any other. And no flood of one firm's reads, writes or copies of a write delayed another's calls in a shard's queue.
