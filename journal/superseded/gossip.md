# Gossip and suspicion in a large union

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The figures are of the first design.

## The problem

Suspicion is first-hand (R12), and at first every server wanted it: each fetched every overdue challenge that it heard of,
and delivered it for itself. Gossip also went to a fresh random server every two seconds, and connections for messages
never closed. With 30 of 100 servers cut off (`ledgerwatch-lab outage`), servers held 2,371 suspicions. With 72 of 240,
sockets went from 11,000 to 195,000, the machine's load reached 540, and the union was not clear 27 s after the return.
That design is in the parent of 84a9b6f.

## Who needs to know what

A suspect loses leadership and new seats, which its fellow replicas decide, and it shows in a gateway's status. A server
that shares nothing with it has no use for the opinion. A proof or an amendment is for everyone.

Set aside on paper:

- **Rumours of suspicion, as a bitmap, to everyone.** Small, but a rumour cannot be checked, and nobody who has not
  delivered the challenge can tell when to drop it.
- **Servers push to the gateways that watch.** Quicker than polling, but a server would keep subscribers.
- **Neighbours at 1, 2, 3, 6, 12… places, without the random one.** They grow with the union, and where eight firms take
  turns in the list every step from 24 on lands in the sender's own firm.

Built (84a9b6f):

- The server that made an overdue challenge, and those that it asked to relay it, tell the accused's fellows and the
  shard's outside witnesses, who are one of each firm. News of it goes no further than those. A server refuses
  a challenge to one that it does not witness, so a flooder cannot make the union dial.
- Each hearer's summary names only the suspects that concern it.
- Proofs, admissions and news go to the sender's fellows, the next server of its firm, and a random server of each firm.
  One of those is drawn afresh every 10 s. Summaries go every 2 s for 10 s after a change, and every 10 s after that.
- A watching client asks every server within 7 s, where it used to ask 16 a second: only about ten servers now know of a
  suspicion. Seven, so that a turn does not fall on one of eight firms.
- A connection between servers closes after 30 s unused.

`internal/dispute/gossip_test.go` holds this with 1,000 dockets: a proof gets past two silent firms, and
with 300 away no server sends to more than 40 others.

## Results

`GOGC=30 ledgerwatch-lab outage --servers N --rate-per-server 0.5 --procs 1 --duration 15s --for 30s [--crash]`, once each, on
a 32-core AMD EPYC virtual machine with 128 GiB and one virtual disk, busy with other work. Thirty per cent of the servers
go. Nobody was framed and no answer was wrong. Pairs of figures are for the calm union, and from the outage until all was clear.

| servers | fault | commit | suspicions | all clear | proof everywhere | ms of CPU an operation | audit bytes/s a server | most sockets |
|---|---|---|---|---|---|---|---|---|
| 240 | cut | b4303da | 520 | 5.8 s | 2.8 s | 43, 65 | 485, 13,500 | 30,000 |
| 240 | crash | 5eceba7 | 436 | 8.1 s | 3.8 s | 43, 65 | 453, 8,300 | 26,000 |
| 500 | crash | 5eceba7 | 918 | 14.4 s | 3.4 s | 42, 56 | 377, 6,800 | 58,000 |

Costs for each server are no higher at 500 than at 240. Sockets are the whole machine's. The return after a crash includes
the lab's staggered starts. With 30 of 100 cut off, at 4 operations a second each, suspicions fell from 2,371 (at 20) to 222.
The four rogues that only evade were suspected by everyone in their union of six within 10.7 to 14.3 s.

**1,000 servers were run on one machine only later**, on a quiet one (performance.md). By arithmetic they need 21 cores calm and about 30 during the outage, and
the machine was busy with other work. A cut of 150 of 500 was stopped when its load passed 60, just as its proof
spread; it had reached 499 servers in 4.3 s.

## Wrong guesses, and what is left

- I expected gossip to be what an outage still cost. Counting frames with 19 of 64 cut off, summaries were 137 bytes/s a
  server, challenges 2,500, and full forms 9,700: a witness that missed a feed asks for whole segments
  ([one-remedy.md](one-remedy.md)). That is large, but does not depend on the size of the union.
- What limits one machine is waking up. An idle server took 1.0% of a core, and one with an operation every two seconds
  2.1%, with a flat profile. CPU per operation at such loads is nearly all that, and says nothing about the peak.
- A cut is a weaker test than a crash. The lab's observer reaches both sides, and like any client it passes on answers and
  proofs, so some suspicions clear during the cut and the cut-off servers get the proof early.
- Starting 500 servers at once took the load from 36 to 70 in two seconds. The lab now staggers them (5eceba7).
- Every server still learns every move and every admission of loss, and asking for news lists every shard that has moved.
  An outage of hundreds that outlasts `absence` moves thousands of seats, and that has not been measured.
- A gateway delivers a challenge to every suspect, so its own cost does grow with the outage.
