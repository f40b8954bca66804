# Amending a charter

> **Partly superseded** by [third-design.md](third-design.md): amendments stand, but the council orders them, and epochs have replaced moves. Its mark then: Partly superseded by [third-signature.md](superseded/third-signature.md) and [upgrades.md](upgrades.md): a move now takes a third signature, and the firms, their keys and the time limits can be amended.

## The problem

Servers come and go, keys leak, and a shard can wait for a server that will never return. Yet there is no master to
say what the union is now, members hear of a change at different times, and a proof made years ago must still verify.
Whatever a member has not yet heard must never make an honest server look guilty, or one verifier disagree with another.

The alternatives below were set aside on paper unless they have figures.

## An ID has one key for ever

A rotation could give an ID a new key from some version on. Then every signature needs a version beside it, the signer
chooses that version, and a liar picks the one under which its signature does not count. Every cache of checked
signatures would have to be emptied too. So `rotate-key` enrols a new ID under the old name, and retires the old one.
"Did this member sign that?" then has one answer, the same under every charter that knows the member, and amendments
can only add to the evidence that verifies.

The price is that a server with a new key is a new server. It starts with an empty directory, and its shards are copied
to it as to any other. Names are not reused either, except by rotation, so a name in an old verdict still means one firm.

## The firms say where shards belong; the replicas say where they are

The founding placement cannot be run again, since one more server would move most shards
([placement.md](placement.md)). Three ways to move fewer:

- **The amendment lists every seat.** It takes effect at each member at a different moment, and can change two seats of
  a shard at once, which Raft does not survive. A dead server would also need a quorum of firms before it was replaced.
- **Replicas choose freely.** Each shard sees only itself, so nothing would keep loads even or peers few, or give a new
  server anything to do.
- **Both, kept apart** (4601979). Amendments fix a *home* for each shard by a rule that takes no key as input. The two
  replicas that stay move one seat at a time, and sign that; their chain of *moves* gives the *roster*. Only a waiver
  sets a roster directly, with a number above all that moves could reach, so it wins in whichever order it is learnt.

Who may release history is everyone who ever held the shard or stood on its panel. The present witnesses alone would be
tighter, but then a release that a server rightly accepted could become invalid, and the server unable to answer.

## Balance against peers

A seat that must move goes to the least loaded server. Taken strictly, that gives nearly every seat to a different
server, and batching pays only with few peers. So a server that is already a peer of the two that stay may be more
loaded, by a share of the mean for each stranger that it saves.

240 servers in 8 firms and 2,000 shards, from `go test ./charter -run Balanced -v` at e5b8807, with the constant in
`mover.cost` edited for the first and last rows. Each cell has the least and most seats, then the most peers. The steps
follow one another; at the founding every server has 25 seats and 4 peers.

| a stranger costs | add one | drain one | add 30 | evict a firm |
|---|---|---|---|---|
| only a tie | 24–25, 19 | 25, 18 | 22–23, 22 | 25–26, 21 |
| **1/20 of the mean** | 22–25, 9 | 23–26, 9 | 20–23, 10 | 24–27, 11 |
| 1/8 of the mean | 21–25, 7 | 21–28, 7 | 19–25, 8 | 22–29, 7 |

The most loaded server sets the union's peak, so 1/20 it is: half the peers for one seat more. The effect on throughput
was not measured. No seat moves except from a server that leaves or to one that joins, and a drain and an add in one
amendment move only the drained server's seats. An amendment that drains one server and adds two takes 4 ms to apply at
that size, 19 ms with 1,000 servers and 10,000 shards, and 210 ms with 131,072 shards (`-bench Amend`, on a 32-core AMD
EPYC virtual machine that was busy with other work). Signatures are checked first, so only a quorum can cause that work.

## One chain

Each amendment is signed over the hash of the one before. Two quorums share more than a third of the firms, so two
amendments under one number need that many firms to sign both. Malice is not needed for it: two proposals in one week
would do. `charter sign` therefore keeps a record beside the firm's key, and refuses the second. If it happens anyway,
members keep the one that they saw first, and `charter publish` and `charter fetch` name the servers that differ.
Nothing resolves it for them.

A quorum could otherwise enrol a key of its own in another firm's name, sign a lie with it and have that firm convicted.
So the firm whose member gets a key must be among the signers.

## What we got wrong

- A waiver at first demanded three active servers, and named them by name. Writing the command showed that a draining
  server, perhaps under a key since rotated, can hold a shard's only copy, which the waiver would have thrown away. It
  may now keep one.

## Limits

- Leaderships are evened out only for a server that joins. After the steps above a server leads from 6 to 12 shards.
- Honest replicas follow the line of succession, but a move is valid on the word of the two that stay, since members
  may differ on the line. Two firms that collude in a shard can seat any server of a third firm.
- Firms, their keys, the number of shards and the time limits are fixed for the union's life, and so are its 4,096
  server IDs and 8,192 client IDs.
- Amendments and moves are kept for ever, about 400 bytes of file for each move (arithmetic).
