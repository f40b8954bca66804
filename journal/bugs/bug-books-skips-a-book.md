# The verifier gave the status of a success for totals that lacked keys

> **Current.**

Independent, model-run tests found three cases of this.

- `--books` dropped a book that no export covered, said BALANCED of the rest, and exited with 3 (`books-skips-a-book`).
- `--sum` printed the sum of what the exporter could read: 5, where the total was 12.
- Parts that are `NOT WHOLE` exited with 3.

All three now exit with 2. The first and last have the verdict `incomplete`, and still print what was checked. An unbalanced book still gives 1.

We thought of keeping 3 where the auditor had asked for only one book's prefix. But the verifier cannot tell that from a forgotten book, and the manual said "every total". The price is that a firm which may read only one book must read its line, and that one part checked alone gives 2.

A plain check of an export with hidden keys, `--records`, and a history that is `INCOMPLETE` keep 3. They add nothing up, each record that they show is genuine, and they name what is left out. Otherwise no firm under access rules, and no history over 30 days old, would ever get 3.

`TestAnAuditorChecksTheBooks` and `TestExportsInParts` show it. Three of their rows had demanded the old status. The script passes.
