# W104: three small wrong answers by HTTP

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

A tester of the clients found these on real processes, with no fault.

| How it showed | Cause | Fix |
|---|---|---|
| The kept receipts of the key `/` were "no such path" | Go's router takes a lone `%2F` for the end of the path | That key goes round the router |
| `receipts` listed a delete that had found its key absent, with a revision that nothing wrote | Only conflicts were left out | Such a delete is left out too |
| A read with the [condition of imports](bug-w57-late-import-undoes-a-delete.md) got 412, although its key had never been written | It was compared as a plain revision | It is refused with 400, as a read cannot judge it |

**Tests.** `TestKeptReceiptsOutliveTheGateway` for the first two, and `TestHTTP`. **Cost.** None.

**Attacked since.** On real processes, with twelve keys of slashes, dots and escapes. The receipts of each matched its history. `HEAD` of those of `/` was still "no such path", and is mended. The third case was only read.
