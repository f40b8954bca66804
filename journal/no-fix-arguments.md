# The arguments that no fix is possible

> **Current.**

An independent, model-run review tried to refute them, at d60e9cef. An argument *stands* if every mend would break another promise. One that only shows a mend to be dear does not.
Verdicts that name a test were run in the simulator or a unit test, and not on real processes. The others are from reading. The review built no mend.

## They did not stand

| Limit | The argument | Why it fails | Test |
|---|---|---|---|
| [K12](bugs/bug-k12-fork-of-seals.md), a fork of seals | A rogue can skip numbers | True of a fork that nobody sees. But a witness that is shown two seals of one number, over 128 apart, has seen one, so P3 demands a proof. The attempt gave it, and was undone for its traffic | `TestAForkOfOlderSealsIsProven` |
| [W3300](superseded/bug-w3300-first-back-after-an-outage.md), slow clocks that are back first | Nothing shows them an outage | They know that they have restarted, and that enough firms are unheard to have agreed on a later time. They could wait, as for H3301. With three clocks 30 s slow, a later put's revision was 15 s lower, after no long outage | Since fixed: `TestServersThatAreBackFirstBackdateNoWrite` |
| L3000, [most clocks ahead](superseded/the-unions-time.md) before rules 4 | It looks like an outage | It does, but no rule obliges a leader to leap after an outage either. It could refuse until the switch of rules. Clocks that were a day ahead for 3 s let a repeat pay twice. Under rules 4 it paid once | Since fixed in part: `TestFastClocksLetNoRepeatApplyUnderEarlierRules` |
| [W185](bugs/bug-w185-a-version-repeats.md), across the switch to rules 4 | None was given | The charter shows that the restore came first, so the refusal can go on. A guard on a lost version held for another value | Since fixed: `TestNoVersionIsComparedAfterARestoreUnderEarlierRules` |
| [W2743](bugs/bug-w2743-a-lost-keys-version.md), the guard | To refuse it is to refuse all such guards for good | That is a cost, which W185's fix pays under earlier rules. That the number itself must repeat stands | Since fixed: `TestNoGuardHoldsOnTheVersionOfAKeyThatARestoreHasLostWhole` |

## They stood

| Limit | What was tried against it |
|---|---|
| K12, with skipped numbers | Demanding the missing links. An honest server that has lost its disk cannot give them either |
| [K13](bugs/bug-k13-censor-leaves-no-evidence.md), K16 | The rogue is the honest program behind a filter, whatever the protocol. An old charter looks like a late amendment, and `publish` waits until all servers that answer have the new one |
| [K14](bugs/bug-k14-councillor-that-votes-twice.md) | A restarted councillor could ask a quorum for their rounds, and vote for no block until a later one. Its innocence would then rest on their word, which P4 forbids |
| [L48](bugs/bug-l48-a-resumed-machine.md), P16 | Asking the council at each call would mend both. They stand only as long as three working members are promised to need no council. Each takes two faulty members |
| Most clocks ahead, under rules 4 | Timers can show that there was no outage, but not that slow clocks were not set right |
| H3301, and a client's clock that goes back a week | Each is a refusal, and the price of a fix |
| K8, A400 | A rogue can sign the very bytes of an honest server that was resumed, or lost its disk |
| K20, K3, L95 | With three copies, the council cannot tell which of two accounts is the false one, or only the rogue has a copy |
| The rest of L197 | Members that stay cut off look destroyed. The lease bounds what they acknowledge |
| The rest of L641 | A sync of each receipt before its answer would narrow it, at a price. But the server that has the receipt can be among the lost, and P1 allows no such loss |
| K1 | The lost half cannot be made again once its body has expired, and to undo the other loses more |
| K7, K17 | The design proves rogues, and does not mask them. Three signatures on each listing would mask two, but not beside a stand-in |
| K24, K25 | They follow from three signatures and a Byzantine council. K24 is a choice of the design, and not a necessity |
| L623, W165 | The request is the same as one that is meant |

## A second review

Another independent, model-run review read the reasons that the threat model gained after 965a946a. It built no mend.

- **H3301 is wider than its reason.** Absent servers may have given out later revisions only if they were a shard's three members, and the council's epochs show who was. Yet writes wait for three that have never had a seat (`TestWritesDoNotWaitForServersThatHadNoSeat`, marked). With two down the put is made. The threat model now has only the narrow case.
- **A lie behind 16,384 versions** goes unproven because proofs have a greatest size. That is a choice of the design, and not a necessity. The lie is not believed. This is by reading.
- A colluders' listing and repeated locks are in the README too, with marked tests. The rows for a false account of a disk and a resumed machine repeated its L61 and L48, and are gone.

It found nothing against the other reasons, by reading.
