# H228: true reads are given up behind more than 512 streams

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what is left of [H221](bug-h221-reads-crowded-out-by-a-crash-loop.md), and was found by the developer of that fix. No write is lost, and no answer is wrong.

**How it shows.** A server opens over 512 streams before a witness has confirmed the reads in an earlier one. If 256 of those that are crowded out are longer than that one, the witness says that its receipts are gone.
The client gives up each read whose key has changed since, and `Confirm` fails. It has not been seen on real processes, where the streams of a crash loop were short.

**Cause.** The verified log and its overflow (`internal/witness/overflow.go`) take 256 runs each, and the shortest gives way. A witness cannot tell which runs hold receipts that a client has yet to show.

**Why it is open.** With no bound a rogue could fill a witness's disk by restarting. A higher one only moves the limit. No other fix has been tried.

**Test.** `TestReceiptIsFoundBehindHundredsOfLongerStreams`, which is expected to fail. It shows the witness's verdict, and runs no client.
