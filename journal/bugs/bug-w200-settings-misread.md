# W200: settings were misread in silence

> **Current.**

**How it showed.** `data = /disk # fast` and `data = "/disk"` each named a new, empty folder. So did `~/disk` and `$DISK`. `cache-mib = 0512` gave 330. A file with a byte order mark was refused with no cause.

**The fix.** `gopkg.in/ini.v1` reads the syntax, after `golang.org/x/text` has decoded the file. It gives no line numbers, so it gets one line at a time. What is almost surely a slip is refused, with the line and the cause.

**What we rejected.** TOML and YAML: neither reads `data = /var/lib/ledgerwatch`, which every documented file has.

**Tests.** `TestSettingsAsPeopleWriteThem`, `TestBadSettingsAreRefusedWithCauseAndPlace`. A byte order mark also hid the first line of a firm's record of what it had signed: `TestTheRecordOfSigningsSurvivesAnEditor`.
