# H282: two firms that changed their servers' keys at once stopped all confirmations

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed in `charter amend` and the guide. An amendment that is written by other means can still do it.

**How it showed.** Found by a tester of the operator's tools, on real processes, by following the guide. Two of four firms gave their servers new keys at the same addresses, in one amendment. No shard then confirmed anything, and with three none served.

**Cause.** At the same address the old self must stop before its seats have moved. Two such servers are two that are down for good, and their shards [wait for them](bug-h66-silent-arbiter-after-a-lost-disk.md). Nothing warned of that.

**Fix.** `amend` refuses a second firm's change at the same address while the first one's old self has a seat, and says to give another address or to wait.

**Test.** `TestTwoFirmsDoNotChangeServersKeysInPlaceAtOnce`.

**Cost.** Firms that keep their addresses take turns, and must fetch the charter in between.

**Attacked.** A tester got round the first fix, on real processes, by giving the old address with `--address`. That is now refused too.

On real processes that tester then saw the refusal, and two firms that took turns at their old addresses were both let through, with a confirmed read after each.
