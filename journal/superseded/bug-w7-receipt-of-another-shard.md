# W7: a receipt from firms that never held the key

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A reply counts only if it is signed for its key's own shard.

**How it showed.** Found by the review of fc58454. Any two firms that shared some shard could sign a receipt for any key of the union, and both verifiers called it genuine. A live client was safe, as it matches replies to its own calls.

**Cause.** Only a history compared the key's shard with that of the signatures.

**Fix.** `Receipt.Check` does, for one signature or two, and so does verify.py. No honest server signs such a reply, since the gate refuses the request.
With it, `ledgerwatch-verify --json` gives a reply that only one firm has signed the kind `signed reply`. It had the kind `receipt`, so a script could not tell the two apart.

**Tests.** `TestBugReceiptOfFirmsThatNeverHeldTheKeyIsGenuine`, the vector `receipt-key-of-another-shard`, and `TestOneFirmsReplyIsNotOfTheKindReceipt`.

**Cost.** One hash of the key for each receipt that is checked. The vector `receipt-refusal` had a key of another shard, and has been made again.
