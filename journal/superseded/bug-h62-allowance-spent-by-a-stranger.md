# H62: a rogue used up an honest firm's allowance

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Others' signatures in a firm's logs are paid for apart from what that firm asks.

**How it showed.** By send challenges a rogue had an honest server log its old, true messages, from all over a log of 640,000 entries. The third replica met their signatures in the honest server's feed,
and [compared](bug-a15-signatures-in-another-log.md) each by reading a row. For as long as that went on it confirmed no old position to the honest firm's clients. The same allowance pays for [inheriting](bug-a14-fork-whose-witness-is-evicted.md).

**Cause.** Those reads were charged to the firm in whose log the signature came, which has no say in what it logs. To charge the signer would be as bad, since a rogue can log an honest server's old messages.

**Fix** (`internal/witness/strays.go`). Each firm has a second allowance for them. One that it cannot pay for is passed over, as the server that logged it has compared it too.

**Test.** `TestLongOldMessagesDoNotUseUpTheirReceiversAllowance`.

**Cost.** A rogue firm can make a witness hash half a million more entries a second in its own name.

**What was left.** A rogue can also hand a client its signatures at old positions, which that client reports at its own firm's cost. That held up inheriting: [H98](bug-h98-reports-hold-up-inheriting.md).

**Attacked since.** During that flood the rogue had a false message logged at an old position, in the hope that it would be passed over. The fork was proven at once. That test was slow, and is not kept.
