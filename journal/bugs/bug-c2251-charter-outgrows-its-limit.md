# C2251: valid amendments could make the charter too large to read

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools, at 13fd760d.

**How it showed.** After 29 `set-access` amendments of up to 4,000 rules, the file had over 64 MiB. No server started from it, and `export` failed.

**Cause.** Each amendment keeps all its rules, and only readers knew the limits: on bytes, and on the elements of lists.

**Fix.** `Charter.CheckRoom` rations both. An eighth is kept for recoveries and successions. Any other amendment may take a sixteenth of what is left,
so a new key still fits long after large sets of rules have stopped fitting. `charter amend`, every command that signs, and `publish` make the check.
The council does not: its blocks must have one outcome in every release, and only a quorum of the firms can sign.

**Cost.** A union has room for about ten sets of rules of the largest size.

**Test.** `TestLongAmendmentsLeaveACharterThatCanBeRead`.
