# L210: an unset variable emptied a record

> **Current.**

**How it showed.** `ledgerwatch put balance $UNSET </dev/null` emptied the record and exited with 0. A gateway with `data =` served, and kept no evidence.

**The cause.** An empty string stood for "not given" throughout. By reading each flag we found more of the kind:

| Slip | Effect |
|---|---|
| `export --prefix "$UNSET"` | Exported every record |
| `LEDGERWATCH_GATEWAY=` | Wrote through whichever gateway had the default port |
| `put k v --receipt $UNSET --if-absent` | The condition became a file's name, and the record was replaced |
| `echo $UNSET \| ledgerwatch put k` | Wrote a newline |
| `ledgerwatch-verify --value "$UNSET"` | Left out the check |

**The fix.** Package `cli` wraps every flag of every command, so a new flag is covered too. Settings and variables go through the same flags. `put` needs `--allow-empty` for an empty value.

**What we rejected.** Letting `put KEY ""` through as deliberate. A quoted variable is how careful scripts are written, so that would have left the commonest form open.

**Tests.** `TestNothingIsEmptyByAccident`, `TestNoFlagMayBeEmpty`, `TestAnUnsetVariableReachesNoGateway`.
