# C3104: one firm's clients used up the council's files

> **Current.** Fixed. Found by an independent, model-run test of the core.

**How it showed.** With `ulimit -n 256`, 240 Go clients of one firm made all four councillors panic, as CometBFT could not reopen its log.

**Cause.** The transport bounded handshakes by the limit on files, but clients' connections only by key and by memory.

**Fix.** Each firm's clients get an equal part of half of the files, at councillors and servers alike.

**Cost.** With eight firms and a limit of 1,024, that is 64 connections for each. The supplied units allow 4,096.

**Test.** `TestOneFirmsClientsLeaveMostFilesFree`.
