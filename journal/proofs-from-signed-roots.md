# Proofs that rest on the accused's signatures alone

> **Current.** It describes the third design.

**Problem.** No valid proof may exist against an honest server, whatever else fails: the council, or all the members of an earlier epoch. Taken at their word, the design's rules broke that in three ways.

| The rule as written | How it frames | The rule now |
|---|---|---|
| Replay from any state root that the accused has signed | A server that once signed a true root later fills from a false one that has a receipt. | The same process must have signed the root in the same epoch, in which it never fills again. |
| An excuse is by the epoch's two other members | A failed council certifies a second epoch of that number, with other members. | An excuse is by servers of two other firms. No proof holds a certificate. |
| A base must have all that its signer vouched for | A `recover` with no survivor has its first server sign the firms' base. | That one base is exempt. |

`TestNothingThatAnHonestServerSignsConvictsIt` puts every proof together from every pair of an honest server's statements, over restarts, forks and false roots.
Of 20 checks that were then removed in turn, the tests at first caught 15. Four more got cases of their own. The last, that two seals come in order, protects no honest server.

**What has no proof.** A false result in a process's first vouch of an epoch, if that entry is a checkpoint or the vouch names an invented root. Such a vouch gets no receipt.
It draws a challenge, which can be answered only by a replay from a root that has a receipt, by an admission of loss, or by showing that the ledger may be gone.
A rogue that has since lost its seat can give that last answer, since an honest server may by then have deleted its copy.

Having each checkpoint's vouch name the root before it would not help: a rogue would invent that one too.

**A check at the end of each file.** A receipt that names an unknown server or version of the charter may be genuine, and must not be called invalid. But one flipped bit can look just the same, and damage must be called invalid.
Four bytes of a hash tell the two apart.

**A receipt's size.** With eight firms, 750 epochs in its block, 8 requests in its entry and 128 statements under each seal, it has 2,465 bytes. That leaves out the client's signature, which would add up to 323.
Each doubling of the statements under all three seals adds 96 bytes, and a longer key adds its length.
