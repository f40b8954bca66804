# Nothing bounded a server's memory by default

> **Current.** Fixed.

**Found by** a model-run review of the manual's warnings. It has no script.

**How it showed.** By reading. Without `--memory-mib` the collector, the queues of all firms together, and the seats had no bound.

**Cause.** The right limit depends on the machine, and the server did not ask it.

**Fix.** The default is three quarters of the machine's memory, or of the lowest limit of the process's control groups. The caches stay at 128 MiB, since many servers may share a machine.

**Cost.** None where memory is ample. Outside Linux there is still no default.

**Test.** `TestAServerHasALimitOnMemoryByDefault`, `TestMachineMemory`.
