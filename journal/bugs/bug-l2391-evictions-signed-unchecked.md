# L2391: evictions were signed unchecked

> **Current.** Fixed. Found by an independent, model-run test of fills, from reading the code.

**How it showed.** `charter propose` and `approve` signed an eviction that `publish` refuses, as it may lose old versions. Anybody can give the council what the firms have signed.

**Cause.** Only a `recover` was checked before signing.

**Fix.** Evictions and changes of councillors are checked then too. `charter sign` can do so only with `--client-key`.

**Cost.** Each firm that approves such an eviction must give `--gone` itself.

**Test.** `TestNobodySignsWhatPublishWouldRefuse`.
