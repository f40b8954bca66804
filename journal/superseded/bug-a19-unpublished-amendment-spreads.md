# A19: a restart spread an amendment that `publish` had refused

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A member leaves out what its file marks as unpublished.

**How it showed.** `charter publish` refused an amendment. A server was then restarted on the same file, and soon every server had it. That would be so for a late waiver, or the eviction of the only whole copy.

**Cause.** A member spreads every amendment that it has, and took all those in its file. Only `publish` and `fetch` held any back.

**Fix.** `sign` and `merge` mark the file when they put in force an amendment that [needs a check](checks-before-publishing.md). `publish` and `fetch` take the mark off once the servers have it.
`serve`, `gateway`, `audit` and the Go client's `ReadConfig` start from the version before (`client/ready.go`), and learn the rest from the servers. So a copy whose mark is out of date stops nobody from starting.
A restore is still taken from the file, [by servers alone](bug-l172-client-spreads-an-abandoned-restore.md). `init` goes by the whole file, so that no waiver from before it counts.

**What is left.** The mark prevents a slip, and nobody signs it. Whoever has a quorum's signatures, and means to, can spread them. So can a program that calls `charter.Parse` and `client.Open` itself.

**Test.** `TestMemberDoesNotSpreadWhatPublishHasRefused`.

**Cost.** A charter's file has one more field, and `publish` writes to its file. Such an amendment needs `publish`, and so running servers of two firms.
