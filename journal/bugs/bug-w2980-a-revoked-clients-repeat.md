# W2980: a revoked client was told that its payment had no effect

> **Current.** Fixed.

**Found by** an independent, model-run test of clients.

**How it showed.** A payment with an idempotency key was made, and its client revoked. The repeat got 403, "refused, with no effect", in 4 runs of 4. A program would then pay again.

**Cause.** A client that knows of its revocation sends nothing, and called every write denied. That is true only of the copy in hand.

**Fix.** A write with an idempotency key that ends for that reason is unknown, whether it was new or waiting. Another client of the firm gets the first outcome, and the error says so.
A write with no key is a new request, and is still denied.

**Cost.** Such a write gets 504 even if it is the first copy, as does every write through the supplied nginx.

**Test.** `TestARevokedClientIsNotToldThatItsPaymentHadNoEffect`.
