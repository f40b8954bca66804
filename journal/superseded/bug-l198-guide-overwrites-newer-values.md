# L198: the guide to restoring had firms overwrite newer values

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found that step 5 said to write again what `missing` lists, although that includes keys with newer confirmed values.

**Cause.** `missing` lists writes that a key's history lacks. It does not say that the key's value is older.

**Fix.** The step (`docs/operate/changing.md`) now has the firms compare their lists with each key's history, and write only on the condition of a confirmed read.

**Test.** No code has changed, so `TestGuideForbidsReplayingWhatIsMissing` checks the guide's words. It fails on the old step.
