# L2081: Ctrl-C on a piped put stored half a value

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** `producer | ledgerwatch put KEY` got Ctrl-C. In 98 of 1,500 tries "EUR 1000000" became "EUR 10".

**Cause.** The command caught the signal, which also killed the producer. The end of the input then raced the cancellation. `import -` had the same race.

**Fix.** `put` and `import` catch signals only once they have all their input (`cli.Input`). Until then, on Linux, the signals have the kernel's default action.
Go's own handler would leave a narrower race, as it runs on one thread while the others go on. SIGHUP and SIGQUIT have it too, unless they are ignored: with Go's handler, a later test of clients stored half a value once in 9,700 hang-ups. Half of a transaction is no JSON, so `txn` needs nothing.

**Cost.** Such a command dies of the signal, with no message. A producer that fails by itself, or gets its signal first, still looks like one that has finished: no reader of a pipe can tell.

**Test.** `TestAnInterruptedPipeWritesNothing`.
