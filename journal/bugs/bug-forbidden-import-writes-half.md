# An import wrote half of a forbidden file, and `--out` replaced any file

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `forbidden-import-writes-half`.

**How it showed.** An export with balanced books was imported. It wrote every payment's record and no account, and advised another run. Any command's `--out` also replaced any file, even a private key.

**Cause.** The check before an import did not ask about books, and every later failure was called an interruption. No command looked at what it replaced.

**Fix.** The check refuses any key in a book, but for a plain opening. A later denial, as by a quota, exits as a denial. No file [of a kind that the commands know](../../internal/cli/kinds.go) is replaced by one of another kind.

**Cost.** None.

**Test.** `TestAnImportThatABookForbidsWritesNothing`, `TestNoOutputReplacesAFileOfAnotherKind`.
