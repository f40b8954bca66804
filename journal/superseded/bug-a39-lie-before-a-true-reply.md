# A39: a lie hid behind a true reply

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client hands over every result that lacks a second signature before it gives it up.

**How it showed.** A rogue signed a false result into a stream that no witness follows, and then a true refusal. The witnesses challenged it for the refusal, it showed a correct run, and it stayed trusted.

**Cause.** Of a span that a witness cannot compare, the client handed over only the last reply, and forgot the rest.

**Fix.** Results without a second signature go first, with every verdict that is `Ahead` or `Gone`. The run that the rogue shows then contradicts one of them, which is a fork.

**Test.** `TestLieBeforeATrueReplyOfAGoneSpanIsProven`.

**Cost.** Up to 256 more receipts for each verdict, and none from an honest server but after a client's restart.

**Attacked since.** A false result was proven behind 300 true refusals, and behind 300 decoys in released history. A false refusal was not: [A54](bug-a54-false-refusal-in-a-gone-span.md).
