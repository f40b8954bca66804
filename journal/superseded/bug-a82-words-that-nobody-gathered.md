# A82: an unanswered audit challenge could fail to reach any gateway

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A developer saw `TestAudits` fail once, on a crowded machine. `ledgerwatch audit` had left a challenge open, and three servers suspected its server. A minute later the gateway still had no evidence.
The next 36 runs passed, so the cause was found by reading, and then shown by a test.

**Cause.** A client takes up an audit challenge only if servers of several firms have signed that they tried it. Each server signs its own copy, and sends that to the challenge's origin, which gathers the words and hands them round.
If the origin ends first, as a command does, each copy has one word for ever. The gateway refused them one by one.

**Fix** (`internal/dispute/relay.go`). A client keeps the words on the last such copy from each firm, and counts them together. One firm can replace only its own copy.

**Test.** `TestClientTakesUpAnAuditThatServersHaveTriedApart`. **Cost.** At most 16 words for each firm and server, in a client's memory.

**Attacked since.** By reading only. Each word is checked against the challenge's id before it is kept, a firm counts once, and no firm can replace another's copy.
