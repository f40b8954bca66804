# L2825: `adopt` took a disk whose tail an earlier `recover` had given up

> **Current.** Fixed.

**Found by** [the sequences of disasters](../sequences-of-disasters.md).

**How it showed.** The disk came late, was adopted with no word, and dropped the last trace of acknowledged writes.

**Cause.** Only its newest receipt was held against the bases of the recoveries that it had missed.

**Fix.** Its tail and its epoch's base are too.

**Leads that were looked into with it,** from a model-run test of the fixes to backups, by reading. A disk under a new key is not marked as old, and need not be: that key has no seat in any earlier epoch.
A backup keeps its owner, and is marked as old under either key. A backup that `succeed` has had is rightly refused if no copy has the records under its writes, and the refusal now says what to do then.

**Test.** `TestNoDiskIsAdoptedWithATailThatAnEarlierRecoverGaveUp`.
