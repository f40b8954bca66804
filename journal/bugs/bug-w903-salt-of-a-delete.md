# W903: a fill stored any salt for a delete

> **Current.**

A put's salt is taken from its checked value, but a delete's was the supplier's word. Clients ignore it, so no caller was misled. It is now always zero.

`TestCopyAgainstModel` found it in the 613th case of one run, by flipping a bit there. CI runs 200 cases, so it would have failed now and then. `TestAFillTakesNoSaltOnItsSuppliersWord` spoils every salt.
