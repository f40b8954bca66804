# A jump of the union's time ends every open consent

> **Current.**

An independent, model-run test found it, by the script `jump-ends-a-consent`.

**How it showed.** A firm gave a consent for an hour, and the firms amended `set-term start` to two hours ahead. The payment got 403, and nothing was paid.

**Cause.** A consent has only its expiry, in the union's time, and the decider holds that against its clock.

**Still open.** No mend was built. The refusal is true, and the firms only have to sign again.

All else that expires must last *at least* its term, and a shard's age never runs ahead of real time. A consent must last *at most* its term, since the firm has offered its money only for so long. So it needs a clock that never runs behind, and the union's time is the only one.

|Option|Why not|
|---|---|
|Go by the decider's age|Age stands still in an outage and in an idle shard, and moves in steps of up to ten minutes. A consent for one minute could be used hours later|
|Take the jump off, where the charter shows it|The charter has only where the jump ends. A shard knows its own clock before it, which in a sleeping shard is hours old, so it would take off too much|
|Compare the members' timers, at the consent and at the vote|This is safe, within one epoch. It needs a new form of consent, in both verifiers. A shard that votes and decides in one step has no receipt of its own vote, so it would need another step|

No mend can cover every jump. If all restart, and most clocks then show two hours later, nothing tells a wrong clock from an outage of two hours. After that outage the consent must be void.

**Test.** `TestAConsentOutlastsAJumpOfTheUnionsTime`, which is expected to fail.
