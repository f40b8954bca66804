# A52: a revoked client read records by guessing

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A witness looks up no reply for a member that may not audit.

**How it showed.** In an attack on [A11](bug-a11-revoked-keys-still-served.md). A revoked client reported two replies that it had made up, for a key that was written after its revocation. The witness confirmed the one with the right value.
A guess must have the record's revision and writer too, which further guesses would find.

**Cause.** Such a client may still report, and a reply that is brought to be looked up has no signature.

**Fix** (`internal/witness/report.go`). It is told that every such reply is gone.

**Test.** `TestRevokedClientLearnsNoValueByGuessing`.

**Cost.** A revoked client gives up those of its last receipts whose log was lost.

**Attacked since.** A revoked client's last receipts are still confirmed if they are on the stream: `TestRevokedClientGivesUpNoReceiptThatIsOnTheStream`.
