# ghost-consents-block-a-failover: a candidate could restart the wait for its own consent

> **Current.** Fixed.

**Who found it.** An independent, model-run test on real processes, with the script `ghost-consents-block-a-failover`.

**How it showed.** A server crashes, and its peers ask a rogue to stand in. Ten times a second that sends the consent of a process that never ran, and then a report of its own. Four shards stayed stopped until the run ended.

**Cause.** A report by another process than that of the kept consent was taken for a restart, and began the wait again.

**Fix.** The wait counts from the first asking in the epoch. A true restart is still excused once, by the rule for [all waits](../waits-for-a-peer.md).

That alone was not enough. A rogue can also ping and consent as one process after another. It then always has consented, but each successor is out of date before two members have signed it. To keep restarting is now a ground.

**Cost.** None beyond that of [fresh-pings-stop-shards](bug-fresh-pings-stop-shards.md).

**Test.** `TestACandidateThatConsentsOnlyAsGhostsIsPassedOver` and `TestACandidateThatConsentsAsOneProcessAfterAnotherIsPassedOver`.
