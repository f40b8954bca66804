# W41: a follower could put a result before a waiver

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The reply itself names the waiver, so both signatures cover it.

**How it showed.** A shard had had a waiver. A rogue follower brought a client its first result since, with an acknowledgement that it had signed anew under the first roster.
The leader's disk then went back, and the rogue said that its own had too. The client read the old value.

**Cause.** A waiver excuses the loss of [what a client was told](bug-w2-a-shard-that-went-back.md) before it. The client took the waiver that a result came after from its acknowledgement, which is one firm's word.
It also kept that number only in memory. So after any waiver, a receipt that was confirmed from the shelf or after a restart did not raise its confirmed point.

**Fix.** A successful reply names the last waiver that its leader knew of (`replica/reply.go`). The client goes by that alone, and has it wherever it has the receipt.

**Tests.** `TestAFollowerCannotPutAResultBeforeAWaiver` and `TestAWriteThatIsConfirmedAfterARestartBindsAShardThatHadAWaiver`.

**Cost.** The [reply's format](../../docs/evidence-format.md) has changed. A result is a byte or two longer in a shard that has had a waiver, and as before in any other.

**Attacked since.** A leader that kept the waiver out of its log got no result signed. Eight vectors have a reply's waiver, well or badly formed, and both verifiers agree on them.
