# H1660: firms could found a union that their programs cannot run

> **Current.**

**How it showed.** We edited `rules` in a drafted charter to 4. `charter sign` signed it with no remark, though the program knows only versions 1 to 3, and its servers refuse any other.

**The cause.** Only `charter draft` checked the version, and that runs at one firm.

**The mend.** `charter sign` refuses founding terms whose rules its program lacks. `TestAFirmFoundsNoUnionThatItsProgramCannotRun` failed before.
