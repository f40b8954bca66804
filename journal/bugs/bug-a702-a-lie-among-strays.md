# A702: a flood of stray vouches left a lie unproven

> **Current.**

**Attack.** A rogue sends a client vouches for ledgers that nobody has. The client hands them in, and they fill its one queue at each witness. Another server's lie to that client is then dropped.

**The fix.** A witness queues what a member brings by its signer.

**Limit.** A false vouch can still be lost in its own signer's flood, since a client hands in 50 a second from one server. No caller accepts it.
A second pace, for replies whose vouches contradict each other, was tried and gained nothing: a reply encodes its results once, so the false vouch always comes alone.

**Tests.** `TestOneServersStraysHideNoOthersLie`.
