# H2050: a copy that awaited discarding grew for ever

> **Current.** Fixed. Found by a model-run review of the code, and shown in the simulator.

A home server's copy had a write that a `recover` had lost. It could neither catch up nor be replaced, yet it took the newest receipt each second, and each left one more gap in its row of state.

Such a copy now only tries to bridge the gap that it has. One that has diverged fetches nothing but the base of an epoch in which it sits.

Test: `TestACopyThatAwaitsDiscardingDoesNotGrow`.
