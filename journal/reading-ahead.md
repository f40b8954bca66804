# Reading ahead

> **Current.**

With data larger than memory, the server's one goroutine waited for every read of the device. Here that takes 136 µs, and 17 µs if 32 are asked for together.
Now a call or an entry whose records are not cached waits, and other goroutines read for all those that wait.
