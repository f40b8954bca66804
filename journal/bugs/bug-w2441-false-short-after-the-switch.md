# W2441: a false "short" was repeated after the switch to rules 4

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to transactions.

**How it showed.** A keyed payment whose shortfall a credit had overtaken was refused under rules 3, and heard "short" after the switch.

**Cause.** The client skipped [its check](bug-w2005-false-short.md) by the present rules, and not by those under which the add was judged.

**Fix.** A shortfall that is judged under rules 4 has a number of its own in votes and memos, and the client checks every other. To check all in a union that ever had earlier rules would have cost a read for good.

**Test.** `TestAShortfallSaysWhetherItWasGuarded`.
