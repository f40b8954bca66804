# H145: a rogue witness kept an idle client from asking for news

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A client asks every server for news, in turn, while a receipt has waited for longer than `patience`.

**How it showed.** In an attack on [H104](bug-h104-idle-client-hears-no-news.md). The only witness that a receipt still waited for answered every report, and confirmed nothing.
The client made no more calls, and never learnt the amendment that the one other server in its reach had.

**Cause.** Only a witness's silence made the client ask others.

**Fix** (`internal/session/reports.go`). A receipt's age does too.

**Test.** `TestClientThatIsPutOffByAWitnessAsksEveryServerForNews`.

**Cost.** As for H104, at most four questions about status a second from each such client. Now also while a witness is merely behind.

**Found by** a tester of the fix that is named above.

**Attacked since.** On real processes and by a scripted test, together with [H32](bug-h32-log-of-a-stopped-shard.md). It held.
