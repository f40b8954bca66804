# L48: a machine resumed from a snapshot, cut off with a rogue, gives stale reads

> **Current.** Under rules 4 it is fixed if the machine notices, and otherwise ends with the lease. The rest has no fix.

**Found by** the project's own scenarios and simulator.

**How it shows.** Two members close an epoch without the third. One is a rogue, and the other is then taken back to before that. It takes those three and a client in one partition.

**Cause.** Three members needed nobody else to serve. A machine that noticed a pause asked two other firms for its seals, and the rogue and the third member were two.

**Fix.** After a pause of over 2 s, or the loss of all its peers, a server also waits for five councillors of eight, who hold its seals. And the third member's [lease](leases.md) runs out.

**Cost.** While four councillors of eight are away, such a pause stops a server as a restart does.

**What remains.** A machine whose clocks show no gap, or one under 2 s, serves while the third member's lease lasts. All four then see what they would if the epoch had never closed and the council were down.
To refuse there, each read would have to ask the council, or each replacement of a member would have to wait out a lease. It takes two faulty members, which is beyond P2.

**Tests.** `TestAMachineThatIsResumedSecondsLaterGivesNoStaleRead` and `TestAMachineThatIsResumedUnawaresAfterALeaseGivesNoStaleRead`. `TestAResumedMachineGivesNoStaleRead`, whose gap is half a second, is marked as expected to fail.
