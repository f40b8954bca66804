# W2208 and W2225: a fast clock compacted revisions

> **Current.** Fixed. Found by independent, model-run tests of the core and of clients.

A client believed one member's "compacted" if its own clock agreed, and then named the start of the window by that clock. A fast gateway so gave 410 within the window, and named a future revision as the oldest.

It now always waits for two members, and names the lower of their revisions. If only one full member says so beside a stand-in, the call is refused.

Test: `TestAClientsClockHasNoSayInWhatIsCompacted`.
