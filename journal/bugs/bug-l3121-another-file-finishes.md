# L3121: another file finished an interrupted import

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** The changes from Monday to Wednesday were interrupted. Those from Tuesday to Wednesday were then taken, with status 0, and Tuesday's were lost.

**Cause.** An export's ID names only the state at which it ends, and an unfinished bookmark had only that.

**Fix.** An unfinished bookmark also names the export that its file continues. Only a file that has both finishes it.

**Test.** `TestOnlyItsOwnFileFinishesAnImport`.
