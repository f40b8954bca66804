// Package witness replays other servers' logs, and lets its own server act on a message only
// once it has reproduced that very entry. It is PeerReview's witness, moved in front of the
// replica: what a rogue cannot justify by a correct run has no effect.
//
// A [Witness] keeps one audit for each shard and other server (audit.go). An audit has parts:
//
//	inbox    the server's authenticators that wait, with their messages  (inbox.go)
//	replay   a copy of the server's replica, run on its feed             (replay.go, feed.go)
//	strays   those that the replay has not reached yet, on disk          (strays.go)
//	verified what is verified: digests and authenticators, on disk       (verifiedlog.go)
//
// An entry is verified when the replay reaches one of the server's authenticators with the same
// hash. It then goes into the verified log, and its message is delivered. A mismatch leads to a proof
// (accuse.go).
//
// A replay that cannot follow the feed asks for it again, or for a self-contained segment, which
// may skip to a certified checkpoint (catchup.go, adopt.go). Shards that are far behind take turns
// at that (turns.go). What was skipped is replayed afterwards, in the background (backfill.go,
// past.go). If any of this gets nowhere, the server is challenged (challenges.go).
//
// The verified log is what others' authenticators are compared with: those that clients report
// (report.go), and the other witness's (swap.go). What a former witness has yet to compare is handed on
// to its successor (inherit.go). A receipt that a moved seat has cut off from
// the verified log is compared with the key's history (recheck.go). Verified checkpoints are certified, and in
// time released (certify.go).
//
// Nothing here has a clock, a socket or a goroutine: the [dispute.World] is passed in, and one
// goroutine makes every call. All durations are in timers.go. Nothing here convicts, either. It
// only collects what package evidence then judges.
package witness
