# H58: a leader shook off relayed calls by ending its term

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A follower keeps a relayed call for the next leader.

**How it showed.** In an attack on [H34](bug-h34-elections-spoilt-in-turn.md). A rogue led and committed, but served no call. Whenever a follower relayed one, it had itself elected anew. A client waited for up to 77 s.

**Cause.** A follower dropped its relayed calls when a term ended, and held against the leader only the moment that they had waited. The client brought its call again six seconds later.
So the rogue was hardly blamed, and the nine terms before the replicas pair off took nearly a minute.

**Fix.** The calls go to the next leader at once (`internal/server/relays.go`). The rogue must then end term after term, or keep them waiting, and either has it ignored. The longest wait in the same 48 runs is 17 s.

**Tests.** `TestLeaderCannotShakeOffRelayedCallsByEndingItsTerm` and `TestRelaysThatOutliveTheirTermApplyNothingTwiceAndBlameNobody`.

**Cost.** A follower holds its few relayed calls while there is no leader. A write whose caller was told that its outcome is unknown may so be applied later than before, which was always allowed.
