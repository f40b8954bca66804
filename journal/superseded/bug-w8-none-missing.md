# W8: "none missing", of a file that anybody can cut

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The verifier says of an imported history only that each write is signed by its writer.

**How it showed.** Found by the review of fc58454. With one of three writes cut out of an imported history, and the link mended, the verifier still said "with none missing between them".

**Cause.** A writer signs neither its revision nor its link, and no server signs the file. So the chain in it proves nothing.

**Fix.** The verdict says what the file shows and what it does not. The export that it came from does prove the rest. The file could carry that proof only with two firms' receipt and
every later version of the whole shard.

**Test.** `TestBugImportedHistoryWithAWriteLeftOutHasNoneMissing`.

**Cost.** None.
