# W19: `history` listed versions that another firm had made up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The command believes an imported history only as far as an import would.

**How it showed.** A firm with no right to a key wrote `.imported/history/HASH`. `ledgerwatch history` listed those versions as the key's earlier ones, under the names that the firm had chosen. With `--json` nothing said who had written them.

**Cause.** [A13](bug-a13-imported-history-replaced.md) mended the import, and not this other reader of those records.

**Fix.** It applies the same check, and names the writer of a record that fails it.

**Test.** `TestHistoryListsNoVersionsThatAnotherFirmHasPlanted`.

**Cost.** None.

**Attacked since.** No voucher passes that is of another key, of a denial, signed twice by one server, or by one with no seat: `TestNoVoucherIsMadeWithoutTheRightToTheKey`. That tests the check which the command calls.
