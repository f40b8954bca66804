# fresh-pings-stop-shards: each ping of a new process restarted every wait

> **Current.** Fixed.

**Who found it.** An independent, model-run test on real processes, with the script `fresh-pings-stop-shards`.

**How it showed.** A server does no work, and names a new incarnation in each ping. All 12 shards in which it sat stopped for as long as it went on, and it stayed trusted.

**Cause.** A peer that is heard anew may have lost frames, so all waits in its shards began again. A rogue can be heard anew at will, also by closing its connection.

**Fix.** Only a peer's first return during a wait restarts it. Two restarts within four time-outs are a ground of their own. [Waits for a peer](../waits-for-a-peer.md) has the rule, the options, and the other timers.

**Cost.** An honest server that restarts twice in two seconds is complained of until those have passed.

**Test.** `TestAMemberThatOnlyPingsAsNewProcessesIsReplaced` and `TestOnlyAPeersFirstReturnRestartsAWait`. `TestAMemberOwesResultsThoughItKeepsSayingThatItIsFull` shows the same mistake in another timer.
