# Two lost disks in turn

> **Superseded** by [verify-then-act.md](verify-then-act.md): no reply needs bearing out, so there are no testimonies. The code that this describes is at f721e62.

## The problem

`ledgerwatch-lab chaos --seed 36` failed most times. One follower was away, so only the other had audited the leader. The
leader was wiped, caught up, and said that it had recovered. A second later that follower was wiped too. Every write was safe,
but nobody could bear out the leader's last replies, and an honest server stayed suspected for good.

"Recovered" had meant that the shard's writes were on two disks again. A disk holds two more things that another must not be
alone with: the log behind the server's own replies, and its audit of its fellows'.

## Options

Only the last was built.

- **Plead sooner.** It narrows the window. But a client may show a receipt at any time within `retention`, and until then nobody
  knows what to plead for.
- **The follower hands its prints to the other witness, which then speaks for them.** An honest server would sign, as its own word, what
  a rogue had told it.
- **A word that anyone can pass on:** the follower signs a Merkle root of its prints, and an answer carries a path. That would also
  outlive the follower. It changes the evidence format and both verifiers, and is the next step if followers that are gone for good come to matter.
- **The follower signs its prints and pledges, others keep them, and it gets them back** (chosen; `testimony.go`, `regaining.go`). This
  is what was already done with releases. The verifier is unchanged, and a word is still given only by the witness that audited the reply.

A server cannot know that its disk is old, so it does the same at every start. It tells the shard's other holders how far its log has
each incarnation. They testify to what they have beyond that, and pass on the testimonies that they keep and it lacks. After a plain
restart that is the last few pledges, or nothing. A server is *recovering* until the present holders have no more, and until it has
audited both fellows as far as it first heard from them. Former holders are asked too, and awaited for `patience`. Service does not
wait for any of this.

By arithmetic a testimony takes about 21 bytes for each reply of the last `retention`: 7 MB from each witness for a shard that
serves 95 operations a second. It is kept for `grace`, or two retentions if that is longer. Its signer then lodges a release in its
place, unless it has one already or a reply is owed. Pledges have no position for a release to cover, so up to 256 lists of those stay.
Within the same bound a server keeps those that speak for it while their signer is away, since seed 1,028,518 had one come back after `grace` with no disk.

## What we had missed

- **The other order fails too.** A wiped follower has the writes long before it has audited a fellow that does not lead. If that
  one had led, and is wiped next, the same happens. `TestFollowerHasNotRecoveredUntilItHasAuditedAgain` holds it.
- **Owing a reply hashed every other that was owed.** With 4,700 receipts for a lost log, the new test spent 26 of its 29 s there, on
  what is a server's only goroutine. It now takes 3 s in all.
- A follower that starts again does not learn the other follower's incarnation until that one has something to say. So the
  audit is of the incarnation that pings.
- Rows of prints overlap when a restart undoes an audit but not its prints. The simulator found it, as a testimony that did not decode.
- **A testimony left out what its witness had released**, since releases are lodged outside. In seed 1,002,165 the witness was cut off when it
  lodged. A testimony now says how far the stream is released.
- **At first a testimony simply expired.** In seed 1,002,005 a rogue client waited for that, and then showed a true receipt.
- **A copy could expire before its signer had released anything.** In seed 882 at 23cad3c the witness lost its disk twice, and with it the time that it had waited. d5b5fdc kept a
  testimony longer when it was handed back. A review showed that a plain restart begins the wait anew too. Since f66a6b5 every request of the signer's, and every restart of the keeper's,
  gives the copy its whole time again and one `retention` more. A rogue can thus have its own testimonies kept for ever, but no more than its quota.
- One quota for all of a shard's testimonies would have let a rogue crowd out an honest witness's own. That was found by reading.

## A fourth thing that a disk holds

With its excuses narrowed, the simulator found two shards in 5,500 runs that stood still for good (seeds 880 and 1,004,426, as they then
were), the second with no rogue. The leader had gone back to an old backup. A follower had founded its new stream, and then forgot that by
going back too. It needed a snapshot, which it takes only from a founded stream or with the third's backing; and founding by agreement needed the snapshot.

Taking the snapshot after a long wait would let a rogue pass on invented records. Instead a server that restarts keeps each fellow's testimony that its
stream is founded at some hash, and is recovering until it has both (`founding.go`). A witness that gets its own back founds the stream again on
reaching that hash. Only the newest is kept, so a crash loop takes no room. The wait remains if the witness had not founded the stream before it fell
behind, and the server then logs why.
