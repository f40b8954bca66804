# C44: a running server takes more seats than fit its limit on memory

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what is left of [C42](bug-c42-limit-on-memory-ignores-seats.md), and was found by the developer of that fix. No fix has been tried yet.

**How it shows.** Moves or an amendment give a running server so many seats that it would refuse to start with them. It takes them, logs a warning, and may pass `--memory-mib`.

**Cause.** Only a start compares seats with the limit. Nobody who moves a seat knows the limit, and the caches keep the size that they began with.

**Why it is open.** To refuse a seat would leave a shard on two copies, or keep a waiver from rescuing it. Smaller caches would make room only on a server that has more than the least.

**What to do.** Set the limit for the seats that a server may get while a firm is away. On the warning, restart it with the limit that it names.

**Test.** `TestRunningServerHoldsNoMoreSeatsThanFitItsMemory`, which is expected to fail. It goes by the server's own estimate, and measures no memory.
