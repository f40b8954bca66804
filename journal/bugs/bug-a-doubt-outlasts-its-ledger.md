# A doubted answer was handed in after its ledger had gone

> **Current.** Fixed.

**Who found it.** A test, at 3 seeds of 40. It was then eased to keep ledgers for ten seconds, and a model-run review listed that.

**How it showed.** With a `retention` of one second, an answer that hid a pending transaction brought no proof.

**Cause.** A client let each doubt wait for a second before it asked the other members, whatever the `retention`.

**Fix.** It waits for an eighth of the `retention` at most.

**Rejected.** Servers could keep each ledger for some seconds in any case. That would override a term which the firms have set.

**Cost.** None at a `retention` of eight seconds or more. A member that is slow to answer can still delay a doubt beyond a shorter one.

**Test.** `TestAnAnswerDespiteAPendingTransactionIsProven` keeps ledgers for one second again, and passes at 40 seeds of 40.
