# Placing shards

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

## The problem

One signature and one write cover everything that a server has for a peer, so batching pays only if a server
has few peers. Yet seats and leaderships must be even, a shard needs three different firms, firms differ in
size, and the verifier must reach the same placement from the charter alone. Keys cannot be an input, or a
firm could grind one until it got the witnesses it wanted.

## Options

Set aside on paper, and not built:

- **Hashing each shard to servers.** At the intended size a server has 25 seats, and so up to 50 peers
  (arithmetic). Loads are even only on average.
- **Fixed trios.** Two peers each, but a failed server's work lands on just those two, and the number of
  servers must divide by three.

Built:

1. **Three neighbours on a ring, least loaded first** (fdfd53a). Servers stand in a circle with each firm's
   spread apart, which gives a server four peers. A wider `scatter` adds shuffled rings, until the mean number
   of peers is within one of it or the shards run out. I expected that always seating the least loaded servers
   would be as even as possible. The property test refuted that in 97 cases: with firms of 20, 2, 5 and 5
   servers and 6 shards, one server got two seats while one that could have taken a seat had none, because
   its firm's turn came too late.
2. **The same, with each firm's share fixed first** (64ab420), and a firm seated at once when it is owed a
   seat in every shard that is left. This is the rule in use. The counterexample is kept as a test.

Leaders are chosen greedily, then evened out by handing shards along chains of servers. Seat 1 goes to the peer
that so far inherits least from that leader. A shard's outside witnesses are the next server of each other firm
round the first ring from its leader, so neighbours share them.

## Results

From `go test ./charter -run Pinned -v` at 64ab420; least and most over the servers. *Heir* is the most
leaderships of a server that fall to one peer. *Outside* counts its distinct outside witnesses.

| servers by firm | shards | scatter | seats | leads | heir | peers | outside |
|---|---|---|---|---|---|---|---|
| 8 × 1 | 64 | 4 | 24 | 8 | 2 | 4 | 7 |
| 8 × 30 | 2,000 | 4 | 25 | 8–9 | 2–3 | 4 | 7 |
| 8 × 30 | 2,000 | 8 | 25 | 8–9 | 1–2 | 7–8 | 21–29 |
| 8 × 30 | 2,000 | 240 | 25 | 8–9 | 1 | 28–34 | 53–79 |
| 8 × 125 | 10,000 | 4 | 30 | 10 | 3 | 4 | 7 |
| 8 × 125 | 10,000 | 1,000 | 30 | 10 | 1 | 35–40 | 73–102 |
| 60, 50, 40, 30, 25, 20, 10, 5 | 2,000 | 4 | 25 | 8–9 | 2–3 | 4 | 7 |
| 200, 20, 10, 10 | 2,000 | 4 | 10–100 | 8–9 | 1–3 | 4–25 | 1–2 |

Parsing a charter of 1,000 servers and 10,000 shards, keys and placement included, takes 75 ms on a 32-core AMD
EPYC virtual machine (`go test ./charter -run '^$' -bench Parse`).

## Limits

- A firm with more than a third of the servers can still hold only a third of the seats. The other firms' servers
  then carry more, and have more peers than `scatter` asks for: the last row.
- `scatter` moves in steps of up to four, and any value up to 5 means one ring.
- Adding a server would move most shards. An amendment therefore does not run this rule again; see
  [amendments.md](amendments.md).
