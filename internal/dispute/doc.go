// Package dispute decides which servers a member trusts. Every server and every client has one
// [Tracker], which delivers challenges, keeps evidence, and passes both on. The terms are
// PeerReview's: a server is [Trusted], [Suspected] while it leaves a challenge unanswered, or
// [Exposed] by a proof.
//
// # Challenges
//
// A challenge demands that a server log an input (a send challenge) or show a segment of its log
// (an audit challenge). Suspicion is first-hand (R12): a member suspects a server only after it has
// itself delivered a valid challenge and waited for the charter's patience. So nobody can
// make an honest server suspected by rumour, and its answer clears it, by whatever route that arrives.
//
//	queued ──its turn──▶ delivering ──patience ends──▶ overdue
//	   │                     │                            │
//	   └─────────────────────┴──────────▶ closed ◀────────┘
//
// A challenge is closed by a true answer, by the exposure or eviction of its server, or because
// its shard has conflicting moves. challenge.go has the states, deliver.go the member's own
// challenges, relay.go those of others, and answers.go the answers. An [Audit] is a series of
// audit challenges that walks a whole log.
//
// # Gossip
//
// Evidence (gossip.go) and changes to the charter (chartersync.go) spread by pulling: a member
// says briefly what it has, and the hearer asks for what it lacks. Only signatures are believed.
// Proofs are judged one at a time, and then kept in the store alone (proofs.go).
//
//	Frame       Says                                               Is answered by
//	Summary     which servers I have evidence on; which charter    Want, CharterAsk
//	Want        send me this evidence                              Evidence
//	Evidence    a challenge, answer, proof or admission of loss    for a challenge, its answer
//	CharterAsk  which amendments and moves I have                  News, CharterAsk
//	News        amendments and moves that you lack                 CharterAsk, if it was full
//
// Nothing here has a clock, a socket or a goroutine: the [World] is passed in, and one goroutine
// makes every call. All durations are in timers.go. Nothing here convicts, either: package
// evidence judges every proof and answer.
package dispute
