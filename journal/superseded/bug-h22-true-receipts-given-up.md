# H22: true receipts were given up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A displaced stream is followed to its end, and a request for a history is looked up.

**How it showed.** Found by the review of fc58454. `Confirm` failed for true reads: when their server opened a new line just after answering, or showed one witness a newer process, and, with no rogue, for requests for a history while disks were lost.

**Causes.** A witness that heard a newer stream called the rest of the old one gone, though the server would show it. And a witness that doubts a reply, because its stream later installed a snapshot, looks it up in its own history, which it could not do for a request for a history.

**Fix.** A position beyond a displaced stream's end now waits until the server has been challenged for it, and a clean answer extends the verified log (`internal/witness/displaced.go`).
[receipts-after-moves.md](receipts-after-moves.md) had ruled that out, as two firms with displaced processes give stale reads by correct runs. So the answer counts only if the third replica's messages in it are in that one's verified log.
A request for a history that was found on its stream is compared with the key's and the shard's versions (`internal/witness/recheck.go`).

**Tests.** `TestBugTrueReadOfADisplacedStreamIsGivenUp`, `TestTrueReadsOfAProcessThatOneWitnessNoLongerHearsAreNotGivenUp`, `TestReadOfTwoDisplacedStreamsIsNotConfirmed`, `TestRequestForAHistoryIsLookedUp`.

**Cost.** A challenge for each segment of the displaced stream. Receipts that are given up in the end wait a few seconds longer, or 30 s if the third's messages cannot be verified.
While a rogue keeps its witnesses on two processes, its receipts wait, as they do for any rogue that confirms nothing.
