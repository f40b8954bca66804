# H902: a witness made up for a pause four times over

> **Current.**

A witness takes a fifth of its server's time, by the clock. So a pause of a minute during one task kept it from answering challenges, giving excerpts and building proofs for four more.
A task now counts for at most 500 ms. `TestAPauseDuringOneTaskDoesNotDelayTheNext` holds it to that.

We found this by reading, in search of why a starved server once gave an audit no excerpt in 10 s. That failure did not come again, so this is only its likely cause.
