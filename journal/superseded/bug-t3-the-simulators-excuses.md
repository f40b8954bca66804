# T3: the simulator's excuses

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Runs passed in which true receipts were given up, or a server never led again.

**The cause.** The oracle did not ask.

**The fix.**

| It accepted | It now demands |
|---|---|
| Any receipt as given up | A cause for each (`sim/receipts.go`): its age is near `retention`; its signer is a rogue or evicted; a lost disk or a waiver overlapped it; a rogue has held the shard; or another server of its signer's firm has |
| That `Confirm` waits, in any run with a rogue | That it returns once no rogue has a seat, and each that had one is proven guilty or evicted |
| Any anomaly, given a proof against any server of a past holder's firm | A proof against a server that has itself held the shard. And no proof excuses two confirmed results that disagree (`findContradiction`) |
| Any leader | That seat 0 leads again, where all is in honest hands |
| Any lag of the audit | That it falls to 5 s there |

The first try at confirmed results had Porcupine check them, with all the rest as of unknown outcome. That search did not end in a minute for one run in 400, so they are compared by their revisions instead.

**Tests.** Every run of `TestPromisesHold` is judged so. In `TestPlantedBugsAreNoticed`, the planted bugs `late-receipt-is-gone` and `lead-is-not-handed-back` show two of the demands at work.

**What is still excused.** A receipt that has been on a client's shelf is not judged when it is given up. Beside a rogue any receipt may be, since a witness can always say that it cannot find one.
The proof that excuses an unconfirmed anomaly may be about another of that server's shards, as members keep one proof against each. With two failed seats,
what is unconfirmed is conceded from the start of the run. One reason for a waiver still goes by what a replica says that it waits for.

**The cost.** None but the time to judge.
