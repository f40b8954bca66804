# W166: a receipt for one payment passed for that of another

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a tester of the clients, on real processes. In eight minutes a search found payments of EUR 10 and EUR 9,000,000 whose digests start with the same 16 digits. Those were all that the verifier showed of a receipt's value.

**Cause.** A description abbreviates digests, and the guide to disputes said that the start would identify a value. The signed bytes always had all of it.

**Fix.** The verifier gives the whole SHA-256 of each value in a receipt, and so does `trace`.

**Test.** `TestReceiptGivesTheWholeDigestOfItsValue`.

**Cost.** Longer lines.

**Attacked** by a tester of the clients, on real processes. The receipt of a put gives all 64 digits. The line above them still has the first 16, which fit both payments, so a reader must use the last lines. Proofs still give only 16.
