# A51: `charter fetch` spread an unpublished amendment after a silence

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: No command asks with a later version than a member would start from.

**How it showed.** In an attack on [A23](bug-a23-a-restore-took-the-mark-off.md). A file had two unpublished amendments that need a check. The servers were down for the first three seconds of a `fetch`, and then had the first of those.

**Cause.** When none of an early version's servers answered, the command took them to have left long ago, and asked with the version before the last such amendment. It did not look at the mark. `publish` asked in the same way.

**Fix** ([publish.go](../../cmd/ledgerwatch/publish.go)). It goes no further than the mark allows.

**Test.** `TestFetchSpreadsNothingWhenServersAnswerLate`.

**Cost.** A file whose mark is older than all of today's servers cannot be fetched into. `charter merge` with a newer copy takes the mark off.

**Attacked since.** No order of four amendments, and no place of the mark, gave a version that would spread one: `TestNoVersionToAskWithHasAnUnpublishedAmendmentThatNeedsACheck`.
