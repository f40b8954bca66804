# H2047: a fill never ended beside a dead home server

> **Current.** Fixed. Found by an independent, model-run test of the core.

After `history-window` was made longer, a stand-in stopped at the first value that had rightly expired. It waited for every home server to deny having that, and it filled only because one was dead.

Now [the state says what has expired](../what-has-expired.md). Under earlier rules the two whole members' word is enough.

Test: `TestAStandInFillsBesideADeadHomeAfterATermIsMadeLonger`, under rules 3 and 4.
