# H1401: a supplier left out the transactions that it had only just stored

> **Current.** Fixed.

Wants for records are answered on other goroutines, from a `Shadow` of the disk that may lack its last 20 s. If the shadow misses something, the copy itself answers.
But it did not note a missing prepared transaction, or a missing row of a version. So an honest server's reply was short, and a fill that had fetched the whole trie had to try again.
The shadow now notes both.

**Test.** `TestAShadowThatLacksAPreparedTransactionSaysSo`.
