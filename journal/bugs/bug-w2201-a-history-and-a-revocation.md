# W2201: withdrawing a right made versions "expire"

> **Current.** Fixed. Found by an independent, model-run test of the core.

A server gives an empty answer to a client that may no longer read a key, and three of those were taken for expiry. Such an answer never says that it is whole, so [the mend of W2042](bug-w2042-histories-cut-while-seats-move.md) refuses the call.

Test: `TestMembersThatAreFillingDoNotEndAHistory`, whose members give the same answer.
