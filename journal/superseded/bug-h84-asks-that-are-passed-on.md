# H84: another firm could take a client's statements, and have any number signed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

A client that reaches one holder has it [ask the other two](bug-w2-a-shard-that-went-back.md) about a point, and pass back their signed statements.

| How it showed | Cause | Fix (`internal/server/points.go`) | Test |
|---|---|---|---|
| Such a client was never served again after the servers had restarted. A rogue holder had its own firm's client ask about another point, under the same ID | The server passed back the first statement with that ID, and forgot the ask | It passes back only a statement that is signed for that ask | `TestAnotherFirmsAskTakesNoStatementFromAClient` |
| 4,096 asks of 30 bytes had each peer sign 4,096 statements, in the turn of the honest firm that passed them on | Nothing bounded them | A server passes on 1,024 asks a second for each firm | `TestAFloodOfAsksHasFewStatementsSigned` |

**Cost.** A server verifies each statement that it passes back. A firm whose clients ask more often than that has some asks dropped, and they ask again.
