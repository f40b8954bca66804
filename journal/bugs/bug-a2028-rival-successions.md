# A2028: `charter sign` signed rival successions with no word

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** All four firms signed two successions of one number, with other bases, and `charter found` took both.

**Cause.** A signature was recorded under the union that the amendment leads to. For a succession that is its own hash.

**Fix.** A succession is recorded under its predecessor. It does not compete with an ordinary amendment of its number, since an abandoned one does the old union no harm.

**What remains.** A succession that 13fd760d has recorded is not recognised as a rival.

**Test.** `TestAFirmSignsNoRivalSuccessionUnknowingly`.
