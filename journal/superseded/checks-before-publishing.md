# Checks before an amendment is published

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Late waivers, and evictions of a needed copy, are refused by whoever signs or publishes.

Three kinds of amendment can do harm that only the running servers can tell of: a switch of rules, a waiver or restore, and an eviction.
Whether an amendment is *valid* cannot depend on any of that, since members learn of moves at different times and must all agree. So the checks are made by
`charter publish`, `charter sign --client-key` and a gateway's `POST /v1/charter`, in `CheckReady` (`client/ready.go`).

- **A late waiver.** One that was signed while the seats moved took the shard back to its former holders. A waiver now records the number of the roster that it replaces, and is refused
  if a later one is known. Moves are signed, so nobody can make a waiver seem late. One firm could keep a move to itself, so servers of two must have answered.
- **A needed copy.** Nothing can seat an evicted server again. A status lists the shards on which its server is whole. An eviction is refused if no other holder of a shard that the server has held is whole, or if
  it is itself whole and another is not. A waiver is refused if it unseats a whole replica and keeps none. `publish` waits for that to pass, up to its `--timeout`.
  A rogue can hold up an eviction by saying that it is not whole, so `--accept-possible-loss` overrides this check. A proven liar's copy is not waited for.

A copy that a leaver has kept is of use only if somebody knows of it. So a status lists those too, and for a shard with three empty logs `needed_amendment` is a waiver that seats
every former holder with a copy (`TestStatusNamesAWaiverThatSeatsThoseWhoHaveKeptACopy`). It names none while a later holder than those is silent.

A client spreads every amendment that it has. So these commands, and `fetch`, ask with a version of the charter from before those that need a check, and learn the published ones from the servers.

Other members [leave out](bug-a19-unpublished-amendment-spreads.md) what their file marks as unpublished.

**Limit.** Whoever means to can spread a file with enough signatures unchecked, and a seat can move in the second between the check and the spreading.
That is why a firm should ask before it signs, and why servers must not give up a log on an amendment's word alone.

**Tests.** `TestLateWaiverIsNeitherSignedNorPublished`, `TestLateWaiverIsKnownButStillAdopted`, `TestEvictionWaitsUntilTheOtherHoldersAreWhole`, `TestNoAmendmentDoesWithoutANeededCopy`.

**Cost.** A status is longer by a byte or two for each seat. Publishing such an amendment takes three seconds more if a server is silent.
