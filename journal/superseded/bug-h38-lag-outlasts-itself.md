# H38: a client reported an audit lag that had ended

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** `TestLongComebackShortOfProcessors` failed on a busy machine. In one such run the returning server had replayed everything after 10 s, and the lag still read 21 s seven seconds later.

**The cause.** A client that does not watch the union asks a witness for its status only when that one is behind, and believes the figure for 10 s. So it heard the worst figure, and never the next.

**The fix.** While a witness's last figure is high, each of its verdicts has the client ask again (`internal/session/reports.go`).

**Test.** `TestClientLearnsThatAWitnessLagsNoMore`.

**The cost.** One status for each round of reports, from a witness that lags by over 4 s. A client with nothing to report still keeps the old figure for 10 s.

**Attacked since.** A witness that feigns a lag, and repeats each verdict a hundred times, is asked less than once a second: `TestWitnessThatFeignsALagIsAskedOnceARound`.
