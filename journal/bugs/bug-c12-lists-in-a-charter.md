# C12: a list of zeros in a charter took gigabytes

> **Current.** The elements of a charter's lists are counted before any is decoded.

**How it showed.** A charter of 8 MiB whose list of changes held only `0` or `null` made its reader allocate up to 3.7 GiB. An export brings a charter of up to 64 MiB, and anybody can make one.

**Cause.** [C6](../superseded/bug-c6-export-with-a-heavy-charter.md) counted opening braces. But the decoder makes a whole element of whatever stands in a list, and goes on after one of the wrong type.

**Fix.** The pass that checks the spelling of fields comes first, and counts elements of any type ([draft.go](../../charter/draft.go)).

**Test.** `TestNoListMakesADraftTakeGigabytes`.

**Cost.** None. A file of 64 MiB can still hold five million names, which take 16 bytes each.
