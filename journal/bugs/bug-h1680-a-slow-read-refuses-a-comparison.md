# H1680: a slow read refused a comparison of values

> **Current.** Fixed. The check from outside found it.

A client compares a value by reading it, and then writing if the key is unchanged. It gave up if less time was left than four times its last try took, even after the first read.
So a read that met a failover refused the call, and the error blamed other writers. The write is now always tried once.

Test: `TestLongAValueIsComparedThoughItsFirstReadWasSlow`.
