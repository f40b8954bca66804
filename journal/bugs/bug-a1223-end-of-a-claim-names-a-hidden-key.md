# A1223: the end of a claim named a key that the reader may not see

> **Current.**

A claim about changes walks the index by revision, which has all keys, and ended at the position of the next one: its revision and its name. A client that asked for no lines, again and again,
so read the name of every key that had changed, whatever the access rules said. Honest watchers were sent such names too.

A key outside the query's spans now stands at the beginning of its revision, with no name. A reader can still learn that something changed at a revision, as it can from a history's links.

`TestTheEndOfAClaimNamesNoHiddenKey` at first passed on the old code, since versions that are still in memory were filtered. It has to wait for a checkpoint.
