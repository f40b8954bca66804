# H1284: gateways' polls buried a councillor that was late

> **Current.**

**How it showed.** With [smaller blocks](bug-h1282-blocks-too-large-for-a-round.md), 300 of 1,000 servers still took a minute to rejoin, and up to 6,430 shards waited. Two councillors fell so far behind that their connections timed out.
The same council had decided 10,000 epochs in 4 s at the start, when no gateway had a call waiting.

**One cause.** While a shard is stalled, a client polls at each tick, and that included every councillor that had yet to answer. Each of those polls asked for the same epochs, hundreds of kilobytes.
And it fetched every epoch from all eight.

**The mend.** A councillor that has not answered is asked again only after a second. An epoch is fetched only until more councillors have answered than can be rogues.
While councillors answer, a stalled shard's candidates are asked less and less often.

Afterwards a councillor sent the gateways next to nothing, but the return was as slow as before. We had taken this for the cause without measuring, and [the main one](bug-h1285-the-log-behind-a-thousand-servers.md) was another.

**Tests.** `TestAClientDoesNotKeepAskingACouncillorWhoseAnswerIsLate` and `TestAClientFetchesAnEpochUntilMoreCouncillorsHaveAnsweredThanCanBeRogues`.
