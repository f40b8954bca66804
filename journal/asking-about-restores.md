# A succession asks, and guards trust no succession

> **Current.**

## The problem

The charter says which restores were signed, and not which took effect. Three losses came from guessing.

| Bug | The guess | The rule now |
|---|---|---|
| L1521 | A restore that no disk shows to have served did not. Given-up writes returned, with only a warning | `charter succeed` proposes nothing until the firms have answered for each such shard |
| L3603 | Only the newest restore matters, though it was void | A restore is skipped if a certified epoch proves it void |
| L3546 | Two members' disks that know no later epoch have every write. Old snapshots look the same | Guards on `version` treat every succession as lossy |

## What failed

The first patch asked "has the shard served since?". That is also true after a void restore, and the honest answer then dropped acknowledged writes.
So `--served` names the restore by its amendment, and is refused if a copy refutes it. A wrong answer that nothing refutes still destroys nothing: the copy's later writes are set aside when it is adopted.

## What it costs

`TestVersionsAreComparedInASuccessorThatHasLostNothing` demanded that a bare guard pass on the very disks and calls for which L3546's test demands a refusal. No program can do both.
It is now `TestAGuardOnANewKeyNamesARevisionInEverySuccessor`. This is a change of behaviour, and is in the changelog. `torn` still trusts a succession that is marked whole.
