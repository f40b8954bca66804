# An overload with data larger than memory wastes the disk

> **Current.** Open.

Found by a model-run benchmark of [storage](../what-storage-costs.md), which has the figures.

**How it showed.** Offered four times what its device can read, a union served a third to a half of that.

**Cause.** Probably that the server's scheduler charges nothing for reads.

**Fix.** A bound on the calls that are held gained nothing. **Test.** None shows it yet.
