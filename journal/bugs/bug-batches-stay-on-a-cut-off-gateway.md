# Behind nginx, a cut-off gateway kept most batches

> **Current.**

An independent, model-run test found it, by the script `batches-stay-on-a-cut-off-gateway`.

**How it showed.** It answered 200 at once, with `refused` for each payment, and nginx favoured it for its speed.

**Cause.** A batch got 200 whatever its outcomes, and nginx moves on only after 503 or 504.

**Mend.** A proxy gets 503 if the gateway has refused every payment that it might have sent. It costs nothing.

**Test.** `TestAProxyIsSentOnWithABatchThatIsRefused`.
