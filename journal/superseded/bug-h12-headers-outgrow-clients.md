# H12: answers outgrew HTTP clients' limit on headers

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A receipt in a header leaves out its shard's moves once they would not fit.

**How it showed.** Found by the review of fc58454. After 30 long absences of a server, no client with Node's limit of 16 KiB could read an answer from its shards. A write applied, and its caller got an error.

**Cause.** Every receipt carried every move that its shard had ever had, so that the founding charter would be enough to verify it.

**Fix.** In an HTTP header or a gRPC trailer, a receipt of over 2,600 bytes goes without the moves. Keeping only the last few would not help, as each is checked against the one before.

**Test.** `TestBugAnswersOutgrowHTTPClientsAsSeatsMove`.

**Cost.** After about six moves of its shard, such a receipt verifies only with a charter that has them. The verifier says how to fetch one. The Go client's receipts, and those that a gateway keeps, are whole as before.
