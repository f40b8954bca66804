# C32: values that were read ahead had no bound

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. At most 8 MiB of them wait to be taken in.

**How it showed.** In an attack on [C31](bug-c31-values-beyond-the-limit-on-memory.md). All of 16 MiB of values that a test asked for were in memory beside a cache of 1 MiB. By arithmetic one frame of reads could hold 2 GiB so.
Who found it is not recorded.

**Cause.** Other goroutines read up to 2,048 values ahead. Each stays in memory until the main goroutine next looks, and only their number was bounded.

**Fix** (`internal/storage/expect.go`). Their bytes are counted, and a value that does not fit is dropped.

**Test.** `TestValuesThatAreReadAheadTakeBoundedMemory`.

**Cost.** The main goroutine reads a dropped value again, from the operating system's cache.
