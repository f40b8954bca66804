# L2023: `propose` and `approve` signed a `recover` that emptied a serving shard

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** Three firms approved a mistyped `recover`. The third was told "shard 0 serves", but had by then left the last signature with the councillors. A fourth posted the file to a gateway, and 50 of 50 writes were lost.

**Cause.** Only `publish` and `sign --client-key` asked the servers.

**Fix.** For an amendment with a `recover`, `propose` and `approve` ask before they sign, save or send anything, and so does a gateway before it publishes. Both commands take `--instead-of`, so that the right amendment can follow a wrong one.

**Cost.** Each such command polls the servers, for up to 3 s. A gateway has no `--gone`, so a `recover` that passes over a disk needs `charter publish`.
`charter sign` without `--client-key` can ask nobody, and the council still takes whatever a quorum has signed: that is L197.

**Test.** `TestNoCommandSignsOrPublishesAMistypedRecover`.
