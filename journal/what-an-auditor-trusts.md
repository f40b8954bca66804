# What an auditor trusts, and the size of the product

> **Current.**

**The aim** was under 55,000 lines of product code, of which an auditor trusts under 8,000. **Both are missed.**
The auditor's lines fell from 9,977 to 9,162. The product had 61,717 at 05762c7a, and this work *added* 141.

```sh
# The auditor's: neither blanks nor comments count.
go test ./cmd/ledgerwatch-verify -run Trusts -v
# The product's: every line of Go. The console and openapi.yaml are 1,600 more.
go list -deps -f '{{if and .Module .Module.Main}}{{.Dir}}{{end}}' ./cmd/ledgerwatch ./cmd/ledgerwatch-verify ./client |
  xargs -I{} find {} -maxdepth 1 -name '*.go' ! -name '*_test.go' | xargs cat | wc -l
```

| Change | Auditor | Product |
|---|---:|---:|
| Slips, advice and firms' signing go to `internal/drafting` | -247 | +30 |
| The building of evidence goes to `internal/proving` | -132 | +45 |
| `internal/closing`, `ranking` and `sealing`; the making of challenges, and `PerFirm` | -408 | +99 |
| Dead code | -21 | -48 |
| Plumbing that was written twice | -10 | -35 |
| The gateway's type is divided by job, and its methods go from 21 files to 11 | 0 | +50 |

Other work added three to the auditor's lines meanwhile. The test's cap is now 9,200.

**The wrong guess** was that thousands of lines were dead or repeated. `deadcode` found no function of the product that none of the programs reaches.
A search by types for unused names found fifty lines. Nearly all of the longest repeated runs were blocks of imports.
We then read the auditor's packages, the commands, the gateway's own package, transfer, backup, the council, the witness and the docket, which are about half of the product.
A move shortens what must be trusted, but each new file costs its imports. To lose 7,000 lines, features would have to go.

**What remains.**

- `reference` (3,160 lines), `charter` (2,080) and `evidence` (1,970) are what a verdict runs.
- Placement is 408 lines of `charter`. The verifier computes it in reading a charter, but no verdict uses a home. To take it out, homes would be
  worked out on first use, in a cache beside each version. That changes when a large union pays for it, so it is no mere move, and was not tried. It would leave about 8,750.
- Under forty small functions there are never reached by the verifier. Most are encoders that belong beside their decoders, or need a `Machine`'s private state.
- `disk.Memory` (110 lines) serves only tests and the simulator. The tests inside package `disk` use it as their model, so moving it makes a cycle of imports.
- The commands and `transfer` each call the gateway in their own way. One reports a write in doubt, and the other repeats what is safe to repeat.
- `session.Session` has methods in 25 files, `store.Copy` in 21 and `client.Client` in 15. They are on the data path, and were not divided.

**Rules 4** and the fixes beside them took the count from 9,173 to 9,956, since the code of earlier rules must stay. We raised the test's cap from 9,200 to 10,500 for that.
