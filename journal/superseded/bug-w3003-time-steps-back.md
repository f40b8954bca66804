# W3003: the union's time steps back when a right clock returns

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it shows.** Two clocks of five were 150 ms fast, and a right server was restarted five times. Five reads at a put's revision missed the put before, by up to 85 ms. Without restarts none did, in 3,780 puts.

**Cause.** The time is the middle one of the clocks that are heard. That is a fast one while the server is away. It falls when the server returns, and each of the others hears of that at its own moment.

**Fix.** A timekeeper that is not heard counts as early, and [the union's time](the-unions-time.md) runs on by timers meanwhile. After a step, receipts wait until all have heard of it.

**Test.** `TestRevisionsKeepTheirOrderWhenARightClockReturns`.
