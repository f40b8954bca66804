# Upgrading a union that cannot stop

> **Partly superseded** by [third-design.md](third-design.md): versions of the rules stand, and are now switched at an entry of the ledger.

## The problem

With a new rules version every server refused its own disk, so a union could not outlive its first release. And a build that differed without saying so joined, and left
receipts unconfirmed while `status` showed all well. Guilt is defined by the program, so two programs that disagree can convict an honest server.

## Where the switch takes effect

| Option | What became of it |
|---|---|
| Each server switches when it is upgraded, and names its rules in each checkpoint | Dropped on paper. It serves for rules that only change messages. A rule that changes records would give the three replicas different state roots. |
| Each stream switches where it logs the amendment | Dropped for the same reason: the replicas hear of it at different indexes. |
| **An amendment names the rules, and they apply from the order that enacts it** | Chosen. Access rules already took effect that way, so the reference gained one argument. |

Versions 4 and 5 differ in one small thing, which changes state roots on purpose. A switch that changed nothing would have tested nothing.
The build tag `previous` leaves version 5 out, so the rehearsal needs no second checkout. That is a real second build, but not an old one: it cannot show that a year of
other changes kept to the formats. The pinned formats are for that.

## When the disk moves on

Migrating a disk when the new program first starts is the usual way, and it makes going back impossible from that moment. So what is stored is tied to the rules, and changes only
at the switch. A server labels its directory just before it stores the amendment. An older program that hears of the amendment stops before storing it.

## How a member names its build

| Option | What became of it |
|---|---|
| In the TLS protocol name, as before | A mismatch fails the handshake, and neither side learns what the other has. |
| A first frame | One more round trip, and a frame that every version must parse. |
| **In the name on the member's certificate** | Chosen. Both sides see it, under the other's key. The handshake finishes before either refuses, so both can say why. |

## Readiness

"Once every server is ready" could be enforced by having each sign that it is. One rogue could then block every upgrade, and a server can go back after it has signed.
So it is a check in `charter publish` and in the gateway, and safety does not rest on it: a program that lacks the rules stops, and convicts nobody.

## Firms

A new firm joins by one amendment and brings its servers by the next. Letting it sign the one that adds it would have made a signer of somebody who is not yet a member, in both verifiers.
A firm's key changes only with its own signature. Otherwise a quorum could take over an honest firm's name, enrol a server under it, and have that server proven guilty.

Six arrays had been sized by the number of firms at start-up, and the first frame from a new firm would have crashed each server. They now grow.

## Backups

| Option | What became of it |
|---|---|
| Link or copy the files | Dropped on paper. The log's files are written over once they are collected, so a copy of them is of no one moment. |
| The server writes a second data directory | Dropped on paper. If the index cannot write, the process exits, so a full backup disk would stop the server. |
| A socket in the data directory | Dropped on paper. Its path may be too long, and tools that copy directories trip over it. |
| **The command leaves a request in the directory, and the server sends it the rows of one view** | Chosen. The command builds the copy, so it is compact, and every row has been read and checked. |

## Restoring

Restoring by hand had left every server suspected, since each witness had verified more of its peers than their copies held. A waiver already lets a shard's servers start from any disk. So a restore is a waiver for
every shard, and we thought that the servers needed no new rule.

They needed one. A rogue keeps signatures from after the backup, and could show one to each honest replica at any later time: both took it for a lost disk, and gave up their logs together.
A signature does not say when it was made, so streams under a waiver are now numbered from that waiver's roster, and a lower number shows no loss. That costs four more bytes wherever such a stream is named.

The danger was in choosing the seats. A shard whose seats had moved would restart on servers that have no copy of it, and come up empty. So the command reads the copies' manifests, and
demands two for each shard from one roster. Any two include one that has each acknowledged write, which is also what gives the time in the amendment.

A gateway had kept one receipt for each key, revision and day. After a restore a revision comes again, and the new receipt would have replaced that of the lost write. The time is now part of the row's key.
