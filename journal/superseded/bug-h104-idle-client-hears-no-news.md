# H104: an idle client waited for witnesses that were gone

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client whose witness has been silent for `patience` asks every server for news, in turn.

**How it showed.** In a simulated run a client missed five amendments, and made no more calls. Its receipts waited for ever. Of the servers that it knew, only evicted ones were running, and they had the new charter.

**The cause.** Only an unanswered call made a client ask all servers. For an unanswered report it asked the stream's own server, and it gossips with no evicted one.

**The fix.** An unanswered report now does as much (`internal/session/reports.go`). Amendments are signed, so it does not matter who brings them.

**Test.** `TestClientWhoseWitnessesAreSilentAsksEveryServerForNews`.

**The cost.** Up to four questions about status a second, from each client that waits for a silent witness.

**Attacked since.** A rogue witness that kept answering had the same effect as silent ones: [H145](bug-h145-a-witness-that-puts-a-client-off.md).
