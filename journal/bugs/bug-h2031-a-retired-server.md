# H2031: a retired server withheld the advice to restore, and was not named

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** A server had been drained and stopped long before. `charter disks` said that no amendment was called for.

**Cause.** It waits for every server that is not evicted, since any may have a last copy. It printed only its other kind of wait.

**Fix.** It lists those servers in the form that `--gone` takes. The wait itself stays: nobody else knows that a drained server has deleted its copies.

**Test.** `TestTheAdviceNamesEachServerThatItWaitsFor`.
