# One bound on a client's calls

> **Current.**

A gateway of a large union collapsed when [its link](bugs/bug-narrow-gateway-collapses.md) or [its processor](bugs/bug-starved-gateway-collapses.md) was full. `window.Bound` now limits all of its calls in flight.

## Results

They follow with the next measurements.
