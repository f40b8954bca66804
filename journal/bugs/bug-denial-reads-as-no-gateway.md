# A denial was reported as "no gateway answered"

> **Current.**

Found by an independent, model-run test: `denial-reads-as-no-gateway`.

**How it showed.** A caller without the right `status` ran `ledgerwatch list`. It was told to give another address, with the exit status for "send it again".

**Cause.** The commands that move records took every failure of their first request for silence.

**Mend.** They pass on a denial, and an answer that calls the request invalid.

**Test.** `TestACommandNamesWhyAGatewayHasTurnedItAway`.
