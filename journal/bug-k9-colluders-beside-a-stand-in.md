# K9: colluders beside a stand in

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** Two colluders' false result beside a stand-in is proven only by an audit or spot check.

**Cause.** No honest member runs those entries.

**Mend to try.** Have whoever next fills replay that stretch, from the last root that three full members signed.

**Test.** None has been written yet.
