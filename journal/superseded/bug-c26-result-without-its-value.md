# C26: a result without its value was accepted again and again

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Each attempt of a call accepts one.

**How it showed.** In an attack on [H53](bug-h53-records-pile-up-for-a-full-disk.md). A leader left the value out of a true result, and sent it a thousand times. The client kept each as a new result, queued a thousand records for a failing disk, and asked for the value 3,000 times.

**Cause.** Such a call stays open until the value comes. Accepted results count against no firm's share, since each was thought to end a call.

**Fix** (`internal/session/replies.go`). Until the call is sent again, further copies are not accepted, and so are charged to their firm.

**Test.** `TestResultWithoutItsValueIsAcceptedOnce`.

**Cost.** None.

**Attacked since.** Refusals between the copies did not have them accepted again and again: `TestRefusalsHaveNoResultWithoutItsValueAcceptedAgain`.
