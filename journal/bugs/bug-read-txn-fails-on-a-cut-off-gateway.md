# Txns that only read, and listings, did not leave a cut-off gateway

> **Current.**

Found by an independent, model-run test: `read-txn-fails-on-a-cut-off-gateway`.

**How it showed.** With package `failover` and one gateway of two cut off, STM's reads failed, and listings stayed for 10 s.

**Cause.** The gateway took etcd's client to repeat any read, but that repeats a Txn only on certain words. Listings were never let go.

**Mend.** A Txn that is let go gets those words, and each page of a listing can be let go like a get.

**Cost.** A goroutine for each page.

**Test.** `TestEveryCallOfEtcdsGoClientLeavesAGatewayThatIsCutOff`.
