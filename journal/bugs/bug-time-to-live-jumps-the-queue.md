# Asking for a time to live went before all other writes

> **Current.**

An independent, model-run test found this in the new renewals (`time-to-live-jumps-the-queue`). No release had it.

A renewal under rules 6 leaves no version, so a gateway hears of those at other gateways only by a write that asks for the stamp. `LeaseTimeToLive` made one for each call, and that was urgent. With 4,000 callers, a tenth of another program's puts were refused.

It now asks at most once a second for each lease, and can be shed. So for a second the answer may miss a renewal at another gateway. It then errs on the short side.

`TestAskingForTheTimeToLiveTakesAWriteASecondAtMost` shows it. In the script 480,000 calls are answered in 12 s, and no put fails.
