# C6: a small export took gigabytes to refuse

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An export's charter is looked at before it is built.

**How it showed.** Found by the review of fc58454. An export of 13 KiB took the verifier 2.8 GiB. Its charter was made up, with 131,072 shards and a few restores.

**Cause.** The charter was built before its union was compared with the trusted one.

**Fix.** The union is compared first, for later charters in the file too. `export --since` and `--resume` compare it with the gateway's. An import without `--charter` has nothing to compare with, so it
refuses a charter whose `Weight` is over two million, and asks for `--charter`. A charter's file with over 262,144 [objects](../bugs/bug-c12-lists-in-a-charter.md) is refused before it is decoded, since an empty object grows fiftyfold.

**Test.** `TestBugSmallExportTakesGigabytesToRefuse`.

**Cost.** A very large union's export needs `--charter` to be imported.
