# Text is never replaced, and sums are never rounded

> **Current.**

## The problem

An independent, model-run test of 63a61d31 found two wrong results with exit status 0.

- A file in UTF-16 with half of a surrogate pair was imported with U+FFFD in its place. The same line in UTF-8 was refused.
- The manual added up an export with `jq`, which computes in doubles. Books of ±10¹⁸ that sum to 0 gave 37, and gave 37 again after 50 came from nowhere.

## Options

| For text | Verdict |
|---|---|
| Refuse U+FFFD after decoding | It refuses a real U+FFFD, which the same file in UTF-8 may hold |
| Encode again, and compare | An import is a stream, and the error would have no line |
| **Turn malformed UTF-16 into malformed UTF-8** | Chosen. One check then refuses both, by line and column. `golang.org/x/text` has no strict decoder, so ours takes 35 lines on `unicode/utf16` |

The escape `\ud83d` is the same fault. Imports and transactions each had their own check for it, and charters and access rules had none. Package `strictjson` now has the only one.

For sums, `jq -r .value | paste -sd+ | bc` is exact, but needs three more programs, hands `bc` whatever a rival has stored, and hides the verifier's exit status.
So the verifier has `--sum`, in integers of any size. A value that is no amount gives an error, since skipping it could hide money.
