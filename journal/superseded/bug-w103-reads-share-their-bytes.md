# W103: the Go client gave concurrent reads the same bytes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the clients found it, on real processes and with no fault. A hundred goroutines read one value of 1 MiB, and each then changed it in place, as decryption does. Of 500 reads, 134 had bytes that nobody had written.

**Cause.** A busy server leaves large values out of its replies, and the client asks for them. One answer served every call that waited for that value, and all got the same slice. Gateways change no value, so their callers were safe.

**Fix.** Each call gets a copy (`internal/session/replies.go`).

**Test.** `TestReadsThatShareAnAskShareNoBytes`. **Cost.** One copy for each such read, not measured.

**Attacked since.** On real processes, by its finder's script, with no wrong read. By reading, no two calls share a value that came in a reply.
