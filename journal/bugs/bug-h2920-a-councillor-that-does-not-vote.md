# H2920: a change of councillors counted on one that was cut off

> **Current.** Fixed.

**Found by** a model's review of the fix of [H2762](bug-h2762-the-councillor-that-stays-is-down.md).

**How it showed.** One councillor of four answered clients, and could not reach the others. Another's key was rotated with no `--accept-pause`. Payments then stopped.

**Cause.** Both checks of a change asked only whether a councillor answers.

**Fix.** It must also vote, if any does. While none does, no amendment passes, and firms may still sign one.

**Test.** `TestACouncillorThatDoesNotVoteIsNotCountedOn`.
