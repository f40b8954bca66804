# A54: a false refusal hid among true ones

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client gives up nothing that it did not accept until the witness has that very signature, or needs none.

**How it showed.** As [A39](bug-a39-lie-before-a-true-reply.md), but the lie was a refusal. The rogue showed a correct run for the last reply of the span, and stayed trusted.

**Cause.** One signature stood for a whole span. The first fix picked out lies that a client can recognise, and it cannot recognise a false refusal.

**Fix** (`internal/session/reports.go`). When a span is gone, the client reports each reply or mark that it did not accept again, *alone*. For such a sighting a witness says `Gone` only if it holds the signature at that position,
or the history is released, or its server has admitted the loss. Otherwise it says `Ahead`, and the client hands the receipt over.

**Test.** `TestLieAmidTrueRefusalsOfAGoneSpanIsProven`.

**Cost.** A report has a new form of sighting. Such receipts wait one more round.

**Limit.** A witness takes 64 signatures from a firm at a time. Behind 300 true refusals the proof took 18 s, so with over a thousand a rogue can put it off for more than a minute: [A59](bug-a59-lie-behind-thousands-of-refusals.md).

**Attacked since.** An honest server whose 300 refusals nobody had replayed stays trusted, whether it comes back with its own disk, an old one or none (`TestTrueRefusalsThatNobodyReplayedLeaveTheirServerTrusted`).
