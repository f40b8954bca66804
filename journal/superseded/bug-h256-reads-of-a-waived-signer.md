# H256: true reads that a waived server had signed were given up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed if the third replica could have confirmed them before the waiver. [H270](bug-h270-third-replica-with-no-note.md) is what is left.

**How it showed.** Set apart by the developer of [H255](bug-h255-dead-signers-reads-wait-for-a-round.md), as a price of [W29](bug-w29-stale-read-is-confirmed.md).
A server signs a read, and a waiver replaces it before the third replica has confirmed that read to its client. If another client had changed the key since, the read was given up.

**Cause.** A waiver does not say how far its server had come. So only a confirmation under the old roster shows that the read was recent, and a witness named only its newest.

**Fix.** No frame or rule has changed.

- When a holder learns of a waiver that leaves it its seat, it notes how far it could then confirm each run of its peers' logs (`internal/witness/beforewaiver.go`).
  A sighting that it confirms, and that lies wholly within the note, is confirmed under the old roster.
- The client reports such reads to the third replica apart from all others, and gives none up as stale before that one has answered (`internal/session/recent.go`). Any verdict ends that wait.

**Why no stale read passes.** The witness would have given that very verdict a moment before it learnt of the waiver, and a client could always be handed it late. The note never grows.
None is made at a start, or by a holder whose log has the waiver already. It is void once a move is known that the waiver has missed.

**What would not be safe.** A later result that the third replica has signed under the old roster. That one signs even while it may have forgotten a move.
To note what is only verified, and not yet committed here, would confirm more than the witness could have before. That was not built.

**Tests.** `TestReadThatADeadServerSignedIsConfirmedAfterItsWaiver`. For the other side, `TestThirdReplicaConfirmsNoLaterReadUnderTheRosterBeforeAWaiver` and `TestOneLaterResultKeepsASightingFromTheRosterBeforeAWaiver`.
No test has a note beside a missed move.

**On real processes.** `TestLongAWaiverEndsTheWait` is unchanged. To force its race, a build left out H255's fix and reported receipts only after 6 s. That failed 2 runs of 2 without this fix, and passed 6 of 6 with it.

**Cost.** While the third replica is out of reach, such a read waits for it like any other receipt, where it was given up at once.

**Attacked.** By another tester, on real processes with no rogue. A waiver replaced two holders that were cut off with a gateway, and they went on answering after a newer write was confirmed.
In eight runs none of their stale reads was confirmed, nor the write that two runs added. The runs included a second waiver and a restart of the third replica. In six the third had 5 s to replay their logs before the gateway reported.
Such a run did confirm stale reads in a build whose note had no end. A rogue and a missed move were considered by reading only.
