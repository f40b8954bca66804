# W2520: etcd's Go client lost events between another watch's fragments

> **Current.** Fixed.

**Found by** an independent, model-run test of clients.

**How it showed.** With `fragment`, a program silently lost events, and saw half a transaction.

**Cause.** Each fragment was sent by itself, and the library drops another watch's response that comes between them.

**Fix.** A stream sends all of a response's fragments in one turn.

**Test.** `TestNothingComesBetweenTheFragmentsOfAResponse`.
