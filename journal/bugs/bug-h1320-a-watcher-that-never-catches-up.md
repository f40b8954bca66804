# H1320: watchers that had fallen behind never caught up

> **Current.**

**How it showed.** With eight gateways watching 40,000 writes a second on a crowded host, changes came 13 to 26 s late at the median. On three cores, eight watchers that began 48,000 changes behind got none in 15 s.

**Cause.** A watcher asked for all that was settled, and dropped most of what came. Servers read each stored row by itself, and took longer than the watcher's patience.
It then asked all three members for everything, and they answered the old ask as well.

**Fix.** A round waits while its other parts are being answered, and a watcher asks for about 7,500 changes at a time. Those two alone gave each 5,600 in 15 s.
Servers now also read changes in groups, and drop a part that is asked for again. A batch has more room, and ends where a quarter of the shards have filled their shares. All eight then had everything in 9 to 11 s, with the cores full.

**Test.** `TestAWatcherThatIsBehindGetsEveryStoredChangeOnce` checks the new walk. It does not show the bug, as simulated servers take no time to read.

**Cost.** A rogue that gives its claims one by one can hold a round for 2 s, where it could for 0.45, before all three members are asked.
