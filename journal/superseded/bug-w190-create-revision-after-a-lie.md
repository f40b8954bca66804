# W190: after a lie that hides a fork, a Txn on the create revision replaces a value that its caller never read

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It came with the fix of [H292](bug-h292-a-lie-fails-conditional-writes.md).

**How it showed.** Found by a tester of that fix, on real processes. A rogue forked. On one branch a key was created and written again, and another gateway read it. The rogue then lied there, and was exposed for that.
On the branch that was kept, another firm created the key at the same revision, and its value was confirmed. The first caller's confirmed Txn on that create revision replaced it, through the gateway that had served the read, in 2 runs of 2.
It was refused without the lie, and before that fix, in one run each.

**Cause.** A proof of a lie no longer cast doubt on all that is unconfirmed. A result that is given up casts doubt only on its key's mod revision.

**Fix.** Any proof casts that doubt again. Writes that ask for no confirmation are still spared. The Txn was then refused on real processes, in one run, and `TestLongUpgrade` passed four runs of four.

**Test.** `TestCreateRevisionThatALiarShowedMustBeReadAgain`.

**Cost.** After any proof, more confirmed conditional writes must read their keys again.

**Not attacked** by anyone but its finder, who wrote the fix. One lead is untested: a result that is given up marks only its mod revision, so a create revision may be unguarded if the client moves to the other branch before any proof arrives.
