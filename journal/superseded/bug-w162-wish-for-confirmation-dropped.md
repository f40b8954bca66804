# W162: a wish for confirmation was dropped, and the caller was told OK

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a tester of the clients, on real processes. With a replica down, a put with `ledgerwatch-confirm: true` succeeded at once if eight other `ledgerwatch-` entries came before it, as the guide's own snippet adds in a loop. So it did after an earlier `false`, over HTTP too.

**Cause.** A gateway kept only the first eight entries, and took the first value of each name.

**Fix.** An exact repeat takes no room. A call with more than eight different entries is refused, and so is one whose values for a wish differ.

**Test.** `TestWishForConfirmationIsNeverDropped`.

**Cost.** Such calls now get `InvalidArgument`, or 400.

**Attacked** by a tester of the clients, on real processes. With a replica down, the finder's calls no longer succeed. Over HTTP, `true, false`, `True` and `1` get 400 for a key, a history and a shard's heads.
