# The manual's netting settled a day at 0

> **Current.**

An independent, model-run test that worked by the manual alone found this. The clearing day read its listing through `< <(…)`, whose failure the shell ignores even under `set -e -o pipefail`. With a refused cut-off every firm netted 0, the consents matched, and the day was recorded as settled for good. The netting also had no lower bound, so a second day netted the first again.

Each step now stops at a failure by itself, since a reader's shell has no `set -e`. A settlement's record holds the amounts that it moved, and a netting is all that was matched by the cut-off, less all that was settled by then. Settlements are numbered, so two from one state cannot both apply.

A lower bound by revision would need the last cut-off's listing, which expires after an hour, or `jq`, which rounds revisions. The day's name in each key would lose a trade that is matched after its day's cut-off.

While mending it we saw that `$((…))` ran a record's text. The clearing firm could have run commands in every other firm's shell. Each record must now match a pattern first.

No other script in the manual reads a command's output in this way. `TestLongTheClearingDaySettlesEachTradeOnce` runs the page with a refused cut-off, a repeat, a second day and such a record.

A second model-run test found that the pattern came too late (`one-odd-trade-stops-all-netting`). Two firms could match a trade of `12.50`, which nobody can delete, and every later netting stopped. `trade` now refuses what `netting` cannot net.
