# A11: a revoked client or an evicted server still wrote to logs, and read them

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A revoked client added 13,000 entries a second to an honest log, and was sent writes from after its revocation. An evicted server could audit any shard for ever.

**The cause.** Three handlers looked at the sender's standing, and the others did not.

**The fix.** One check, `frame.Admitted` (`internal/frame/door.go`), comes before every handler, at servers and clients. Such a member may learn of amendments and forks, have signatures compared, answer what it is asked, and pass on a move. An evicted server may do more only in the shards where it still has a seat. Its frames never reach the admission queue, and all such members have one share between them, apart from their firms'. A frame that is turned away is answered with the charter's digest. So an honest client soon knows why, ends its calls with that reason, and drops its challenges.

Some shares were missed at first. By false proofs a revoked key could have its firm's segments ignored, so that the firm's honest servers were suspected. And it kept its firm's memory in the transport, by frames that it never finished.
Those shares now go by `frame.ShareOf` (`internal/frame/door.go`), and the connections that it made before are [ended](../../internal/transport/standing.go).

**Tests.** The tests of `internal/server/door_test.go`; loop `TestRevokedClientTakesNothingOfItsFirmsShares`; transport `TestRevokedKeyKeepsNothingOfItsFirmsAccounts`.

**The cost.** A client that has not heard of its revocation is told so after 0.7 s, and not at once. An evicted server with no seat cannot ask whether its copy is needed, and so keeps it.

**Proofs.** A deviation is a part of a log, and at first it was still sent, since proofs are promised to every server and gateway. But a revoked client "can no longer read, write or audit": it is no member any more,
and has no decision left that a proof could bear on. So it gets forks, which hold only hashes, and no deviation. All that it needed one for was to stop waiting for that server's receipts. It now gives those up on a witness's word,
as it does when a witness says that they are gone. It counts nobody as exposed on that word. An evicted server gets a deviation only while it shares a shard with the guilty one, which its replica must then do without.
The tests are `TestBugRevokedClientIsSentALogInAProof`, `TestEvictedServerIsSentNoLogInAProof` and `TestRevokedClientNeedsNoProofToEndItsReceipts`. A firm that has no member left must get such a proof from another firm, as a file.

**Attacked since.** A revoked client could have guesses at a record confirmed: [A52](bug-a52-revoked-client-guesses.md).
