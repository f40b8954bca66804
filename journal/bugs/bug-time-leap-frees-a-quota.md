# A leap of the time freed a quota

> **Current.**

An independent, model-run test showed this (`time-leap-frees-a-quota`). A firm filled its quota with replaced values. After `set-term start` had moved the time on by three hours, ten more puts passed, while the old values were still kept.

Values expire by the shard's age, but their bytes were released by periods of the shard's clock. From rules 6 on, each of the two heaps of replaced bytes carries the last revision that added to it, and is released when the horizon has passed that: by the very rule that frees the disk. A heap from rules 5 goes by its period until the firm is next charged.

Counting the periods in age would not do. A shard stops aging once all has expired, so a firm at its quota would stay there for good.

`TestAQuotaIsFreedWithItsValuesAndNotByALeap` and `TestSteadyReplacementsDoNotPileUpInAQuota` show it, and the script passes. Two older tests let two hours pass in one step, after which no value has expired yet. They now let them pass at the shard's own pace, under rules 5 and 6 alike.

The first version dated such a heap by the end of its period, at each look. A second model-run test found that after a change of term this lay months ahead, and the firm stayed at its quota (`longer-term-pins-a-quota`, `TestAQuotaFromRulesFiveIsFreedThoughTheTermsHaveGrown`).
