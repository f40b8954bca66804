# Lost logs, and restarts from invented ones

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

**Not done: storing the feed before acknowledging.** The raw feed alone is no use after a restart. Replaying it needs
the audited replica's state and the third replica's messages, so a witness would have to log both other streams whole.
A server that loses its disk within a second of both witnesses failing can therefore stay suspected.
[simulator.md](simulator.md) counts how often.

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
