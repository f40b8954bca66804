# H3: replicas that could not stand barred their only candidate

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A bar on a candidate ends once the replica has had no useful leader for five seconds, whatever it believes.

**How it showed.** Found by the review of fc58454. Two replicas were below their floors, and the third was being drained. It led, and stepped down when their answers were late. They dropped its requests for votes for ever.

**Cause.** To step down raises no term and sends nothing, so they believed that they had a leader. The bar on a suspect or a leaver ended only after time without one.

**Fix.** A follower forgets a leader whose replay has shown for a second that it leads no longer. And the bar goes by the time since the replica last had a leader that commits. It also ends if the leader
[leaves this replica out](bug-h20-follower-kept-out.md): seed 41 of the simulator found a rogue leader that was kept in place by the bar on the only other candidate.

**Tests.** `TestBugReplicasThatCannotStandRefuseTheirOnlyCandidate`, `TestFollowerThatIsLeftOutVotesForTheOnlyOtherCandidate`.

**Cost.** A suspect can get the vote of a replica that has lagged, or waited to join, for five seconds. It is then deposed as usual. Which logs may be elected has not changed.
