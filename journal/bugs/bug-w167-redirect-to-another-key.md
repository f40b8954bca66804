# W167: a gateway redirected a call to another key

> **Current.** Fixed.

**How it showed.** Found by a tester of the clients, on real processes. With an address that ends in a slash, a call for `acme%2Ftrade` was redirected to `acme%252Ftrade`, and Node followed that. A read of a key that existed gave 404, and a confirmed create succeeded, on the other key.

**Cause.** Go's router tidies a path that has a doubled slash, and redirects to the result, which it escapes again.

**Fix.** Such a path gets 400, with the likely reason. The first fix gave 404, and the finder pointed out that this says that a key is absent. A key's own slashes and dots are kept, as before.

**Test.** `TestUntidyPathIsNotRedirectedToAnotherKey`.

**Cost.** A caller that relied on the redirect must mend its address.

**Attacked** by a tester of the clients, on real processes. None of 12,000 paths, made of empty segments, dots and escapes, was redirected. Eleven keys such as `..`, `//` and `a/../b` work with `put`, `get`, `history` and `receipts`.
