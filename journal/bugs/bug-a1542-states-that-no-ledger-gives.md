# A1542: six more false states convicted the server that filled from them

> **Current.** Fixed. [Four invariants](../no-state-frames-a-server.md) have since closed the class, and replaced most of these mends.

Two colluders beside a stand-in can get a receipt for any state root, and an honest server then fills from it. Its vouches are safe, since the reference makes them and judges them.
Its claims and its answers to direct reads come from indexes and a cache, which agree with the reference only if the state is one that some ledger gives. [A1225](bug-a1225-claim-on-a-false-root.md) mended one such assumption.
These six were found by asking of each short cut what it assumes. Each gave a proof that convicts.

| The false state has | The honest server said | Now |
|---|---|---|
| One key's record under another key | That the first key exists | A walk declines if a version is not of the key that it looked up |
| A record that a version on the chain replaces | Once that had expired, that the key is absent | A version that was fetched is removed only if the trie does not name it, and none is during a fill |
| A waiting add whose version names another key | That the other key exists | The reference marks the outcome `IsUnsound`, which is a breach as in A1225 |
| A lock that the header does not count | As of the entry before a write, that nothing was pending | That write is unsound too. No answer steps back across such an entry, or across any step |
| A record that names another key's next version | As of the entry before that, the other key's record | An answer steps back only through versions of its own key |
| One holder too many | From its cache, that nothing is pending | A lock takes its key out of the cache. So the cache need not be passed over while a shard has locks |

No result and no format has changed: `IsUnsound` is not under the root of the results.

**Not built.** A fill could check that the whole state hangs together, and refuse it otherwise. That would be a second statement of every rule in the reference, and a gap in it would frame a server just the same.
Whoever adds a short cut to a claim or an answer should add a case to `internal/store/framing_test.go`.

**Later searches** found no more, after [K11](bug-k11-claim-on-an-invented-ledger.md) had made claims answer for all old versions: 9,000 tries of `TestNoStateFramesOrFailsTheServerThatFillsFromIt`, and 4,000 of `TestNoTangleOfVersionsFramesTheServerThatFillsFromIt`, which fails at once without the vetting.

## Trying to close the class

| One rule | Result |
|---|---|
| A copy that has ever filled makes no claim and gives no direct answer | Built. Nothing can then frame it, but its old revisions were never served again (`TestACopyThatHasFilledServesOldRevisionsOnceItHasVettedThem` failed). Every disk is replaced some day, and after two a shard has no listings or watches |
| The verifier excuses whoever says that it has filled | Not built. Every liar would say so |
| Fill only from a root that three full members have signed | Not built. P4 must hold against three rogues too, and a stand-in fills just when there are only two |
| Judge each claim with the verifier's own code before signing it | Not built. That checks the lines which it has, and most cases were of a line that it lacked. The trie is in order of hashes, so to exclude those takes a pass over the whole shard |

So we searched where the test had not. **That found two live cases,** [A3502](bug-a3502-a-fetched-version-displaces-one-that-was-run.md) and [A3503](bug-a3503-a-header-that-is-not-written-back.md), of which the second is in a vouch, so more may exist.

| Search | Tries | Convictions |
|---|--:|--:|
| `TestNoStateFramesOrFailsTheServerThatFillsFromIt`, as it was | 15,978 | 0 |
| `TestNoFalseStateFramesAServerAmidAmendments`: also eras, all four rules, and larger states | 13,793 | 2 |
| `TestNoFalseStateFramesAServerThatIsNearlyUpToDate`, before that fix | 6,000 | 4 |
| The same after it | 80,000 | 0 |

Give those two `-upheavals N`. Their default of twelve only keeps them working: with `noteBreach` taken out, a hundred tries of the first noticed nothing.

**Tests.** `TestARecordUnderAnotherKeyFramesNobody`, `TestARecordThatIsSaidToBeReplacedFramesNobody`, `TestAWaitingAddToAnotherKeyFramesNobody`, `TestALockThatAWriteIgnoresFramesNobody`, `TestALockThatOutlivesItsTransactionFramesNobody` and `TestARecordThatNamesAnotherKeysNextVersionFramesNobody`.
