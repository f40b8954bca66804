# L2010: a gateway that woke after a day applied abandoned writes

> **Current.** Fixed.

**Found by** an independent, model-run test of size and the passing of time.

**How it showed.** A gateway was paused, and its callers repeated their writes through another. It woke 25 hours later, and made up to 19 of 20 payments again.

**Cause.** The kernel keeps the requests of closed connections. The gateway dated each from when it read it, and the memos had lapsed.

**Fix.** The listeners note four times a second that the process runs, and a gap of 20 s counts as a pause (`front/pauses.go`). Just before a write is sent, it is refused if its connection
was open or queued during one, and the caller is made to connect again. A queue counts as old until it has been seen empty.
Looking for the socket's end would not do: a caller whose machine has gone never closes it.

**Cost.** After such a pause, or a leap of the wall clock, each connection's next writes are refused once. Watches that share it must resume.

**Limit.** A request that a proxy holds for a day cannot be dated here, and nor can a pause that stops both of a machine's clocks. Only an expiry that the caller gives would cover those.

**Test.** `TestAGatewayThatWakesAppliesNoOldWrite`.
