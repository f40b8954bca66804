# A frozen holder kept its leases

> **Current.** Mended.

An independent, model-run test found it, by the script `frozen-holder-keeps-its-leases`. [The mend of late renewals](bug-late-renewal-ends-at-another-gateway.md) had brought it in.

**How it showed.** A program with 4,000 leases of 20 s was frozen while a round of its renewals was being answered. After a minute 2,362 were still there. The other 1,638 answers had filled its window.

**Cause.** A lease does not end while its renewal waits at a gateway. A worker gave a lease up only once the caller had had room for the answer, and the renewals behind it waited too.

**Mend.** One goroutine sends a stream's answers, and no worker waits for it. So a lease is held only for as long as the gateway or the store is what delays it.
We also weighed a time-out on sending. It would end the stream of a holder that is merely slow, and give a frozen one that much longer.

**Cost.** A caller that sends renewals and reads no answers now has them all made, where it used to be slowed. Its stream ends once 32,768 leases wait for an answer.

**Test.** `TestALeaseEndsThoughItsHolderReadsNoAnswer`. The script passes on real processes.
