# Lost logs, and restarts from invented ones

> **Superseded** by [verify-then-act.md](verify-then-act.md): nobody acts on a message before replaying it, so an admission of loss needs no bearing out, and pledges and founding have gone. The code that this describes is at f721e62.

## The problem

An honest server may lose its disk, and must be able to clear itself. A rogue may say that it has, or may restart from
a checkpoint that it made up, after which everything replays cleanly. Neither may be a way out.

## Bearing out a reply

An admission of loss settles a challenge for a successful reply only if a witness can bear the reply out.

- **By a transferable replay:** the feed and the acknowledgement, for the verifier to run. Not built. It starts from a
  checkpoint that only the witness vouches for, so two colluding replicas could forge it just as they can forge a word.
- **By the witness's signed word** (chosen). One signature, and nothing new for the verifier to run.

The witness gives its word if the reply is in its replay, or comes out when the replayed replica is given the
acknowledgements that were on their way. Three things that we had missed, all found by reasoning about the first
version (877a837):

1. It used only the witness's own acknowledgements, so a reply released by a follower that was still catching up could
   not be borne out by anyone. It now uses the third replica's too (8dd97aa).
2. It kept the tail in memory only, so a witness that restarted while the server was away forgot it. The tail is now
   saved once a stream has been quiet for half a second (8dd97aa).
3. With the third replica's acknowledgements, a false feed could put a stale read *before* an old round. The witness
   now bears out nothing until it has audited the third replica that far, and nothing after a contradiction (507c4ca).
   Since b2fb339 it need not wait if the server has itself signed the replay as far as was acknowledged. We expected that
   to help much when the third replica is a rogue; it took 300 simulated runs from 18 such cases only to 17.

Witnesses also keep 20 bytes on disk for each reply until it is released. Without that, a rogue client could produce a
receipt half an hour after an honest server's disk was lost, and nobody could bear it out.

## Acknowledging only what is pledged

All that was not enough. A follower acknowledged while its replay was stuck, and saved what it needed about a second
late. In the simulator an honest server then stayed suspected in 614 of 10,000 runs, and in 173 of them both witnesses
were honest and had their disks. A short chaos run on real processes left three servers suspected.

- **Store the feed with the acknowledgement, and replay it when asked.** Not built. The raw feed is no use after a
  restart without a checkpoint, every input since, and the third replica's messages, so a follower would log its
  leader's stream whole. It would still depend on the third replica, and on roots that a lagging follower never has.
- **Predict the third replica's acknowledgements,** which costs no bytes. Not built: the leader can predict them too, and
  so could have one audited that was never sent.
- **Hold the acknowledgement until the replay has reached its message, and store what it can release** (chosen; f888fc1,
  `pledge.go`). The message is acted on at once, so only the answer waits, and to the leader that is a slow follower.
  A pledge is 20 bytes of a reply's digest. It is dropped a second or two later, when the chain's prints cover it.

That puts the replay on a request's way, and with it the third replica's feed, since the leader's points into it. So a
follower's feed now goes to the other follower with each acknowledgement. If it does not come, the follower asks the
leader to spell the messages out (`spelling.go`): for 250 ms at first, and for up to 8 s if it keeps asking. Otherwise a
rogue follower could stall the shard with each acknowledgement that it gave and did not feed.

Pledges are made at the step that the authenticator confirms, before any more of the feed is replayed. Later would be
simpler, but the third replica could then, by a false feed of its own, make a follower overlook a reply.

Two things that we had wrong, both found by the simulator:

1. We let acknowledgements go to a stream that only agreement could found, since agreeing needs catching up. Its replies
   were then pledged by a witness that would not speak for them. Now only those go that release nothing.
2. We took an acknowledgement of a committed index to release nothing. After a double vote it can (02ef98d).

Runs of `ledgerwatch-lab sim --seeds 1000` in which an honest server stays suspected:

| | b665e70 | fddc9e0 |
|---|---:|---:|
| Both witnesses were honest and had their disks | 20 | 0 |
| A witness was a rogue; since, the only one to acknowledge | 22 | 10 |
| A witness lost its disk too; since, every honest one that acknowledged | 17 | 4 |
| The reply rested on a lost handover | 1 | 0 |

The first and last rows now count as a broken promise. Between the two commits seat moves and one-follower rounds came
in too, and 13 runs at the second ended early on other checks. In 10 of the 14 cases that remain, no honest witness with
its disk was fed anything after the reply. Six chaos runs of 30 to 40 s, with 29 disks wiped or rolled back, ended with
everyone trusted.

The price, between c02c6d4 and dc7233d, with both unions running at once on a 32-core AMD EPYC virtual machine that was
busy with other work (load about 55), so only the differences mean anything. Two runs of
`ledgerwatch-lab bench --servers 8 --shards 42 --rate 4000 --duration 12s --keys 10000 --uniform`:

| | before | after |
|---|---:|---:|
| server CPU, µs an operation | 1,007 and 916 | 1,013 and 971 |
| `audit_ratio` | 0.066 and 0.065 | 0.071 and 0.071 |
| median read, ms | 14.9 and 17.0 | 15.6 and 17.4 |

One run each, with 256 shards at 3,000 operations a second for 25 s, and no operation failed:

| | `audit_ratio` before | after | slowest operation before | after |
|---|---:|---:|---:|---:|
| A firm is down throughout | 0.077 | 0.081 | 0.17 s | 0.16 s |
| A server is killed | 0.136 | 0.092 | 1.57 s | 1.74 s |
| Four are restarted, 3 s apart | 2.44 | 1.76 | 0.28 s | 0.29 s |
| One returns after 10 s, and 2 s later another is killed | 0.59 | 0.51 | 2.47 s | 2.40 s |

By arithmetic a follower writes about 50 bytes more for each reply that it acknowledges.

## Founding a restarted stream

A new stream's first segment starts at its predecessor's last checkpoint. The witness audits the predecessor up to
that handover, and a difference is a fork.

That fails if the rogue names a handover so old that it has been released, since nothing is left to compare; and an
honest server restored from an old backup looks just the same.

- **Keep a hash of every checkpoint for ever.** The rogue branches off after a true one.
- **Make such a server discard its disk.** Needs both witnesses' say, or one rogue could order it; and two old
  backups restored together would then wait for each other.
- **Give it no votes until its state is seen to be within the witness's own** (chosen; `ancestry.go`). An honest
  replica gets there by catching up. A rogue that never leads cannot serve what it invented. Taken strictly this
  deadlocked honest replicas, since catching up needs a leader. So after 10 to 20 s with none such a candidate is
  elected (d83005f, 479f6e5), and clients refuse its replies until a witness has founded it (455ee94).

Dropping such a candidate's requests would not do, because a send challenge forces any message into the log. So the
bar is a logged prompt and the refusal is the reference's. The same bar keeps suspects from leading.

## What agreement does and does not cover

The check from outside ([blackbox.md](../blackbox.md)) restored a server from a backup older than `retention`, let it serve while one witness was away, and
crashed everything. That witness then never confirmed the short incarnation's receipts. Only agreement could found that stream, and agreement compares
two replicas as they are now; this one had ended. Its successor did agree, and the two are one audited chain. So an ancestor's replies now count as they would
have if its server had not restarted (`TestReceiptsOfAShortIncarnationFromAnOldBackupAreConfirmed`).

The obvious mend was to call the ancestor founded. Asking why that would be wrong showed that the code was already wrong in the same way. We had taken
"founded" for a property of a stream, but agreement is at a position. A rogue could start from an invented checkpoint, discard its records, catch up and agree, and
then restart from its own stream's *earlier* position, invented records and all. Both witnesses founded that. `TestRestartFromBeforeAnAgreementIsNotAccepted` failed
before fe61dd6. The position of an agreement is now kept on disk, and what continues from before it inherits the doubt. Snapshots offered before it
are refused too; that part has no test of its own. None of the simulator's rogues tries either trick.
