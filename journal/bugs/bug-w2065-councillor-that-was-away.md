# W2065: a councillor that missed the others' new keys never returned, and misled `charter fetch`

> **Current.**

**Found by** an independent, model-run test of amendments, upgrades and imports, at 13fd760d.

**How it showed.** It never voted. With a file as old as its own, `charter fetch` added no amendment, and said that a drain was done which had not begun.

**Cause.** A councillor learnt amendments only from councillors whose keys it knew. A client took one councillor's answer for the council's, and took a server with more amendments than its own to agree.

**Fix.** Whoever hears that a member has more amendments asks it for them: a councillor at a poll, and a client at a status. `CatchUp` asks the servers too, unless a quorum has answered, and goes on until it learns nothing new. A server agrees only if it has the same number.

**Cost.** Without a quorum, `CatchUp` takes up to a second longer. A rogue server can make `fetch` fail by naming too many amendments, as it could by naming too few.

**Tests.** `TestACouncillorThatMissedTheOthersNewKeysLearnsThemFromAServer`, `TestAPollLearnsTheAmendmentsOfAServerThatIsAhead`.
