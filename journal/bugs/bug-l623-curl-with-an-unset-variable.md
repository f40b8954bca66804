# L623: curl with an unset variable emptied a record

> **Current.**

**How it showed.** `curl -X PUT -d "$UNSET"`, `--json "$UNSET"` and `false | curl -T -` each replaced a value with nothing, and got 200.

**Cause.** Only a request with no body at all was refused. But these can be told from a program's empty value too: curl calls them a form or JSON, or streams them.

**Fix.** Such a body is written only if the key is absent (`front.SeemsUnset`). Refusing it outright would have broken programs that create markers with curl or Python's `urllib`, which lose nothing.

**Test.** `TestAnUnsetVariableEmptiesNoRecord`.

**Limit.** An empty file given to `curl -T`, and an empty value over etcd's API, look just like ones that are meant.
