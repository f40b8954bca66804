# A claim of another incarnation hid a write, and could not be proven false

> **Current.**

An independent, model-run test found this (`stale-listing-goes-unproven`). A member's claims named an old ledger, left out all later writes, and were sealed with its own key under an incarnation that had never run. After 850 of them it was still trusted. No caller was misled. Before watermarks, any claim beyond its ledger's clock was a deviation by itself.

The proof that a claim hides a write needs a vouch of the same process, and this one had made none. Readers took a claim from any incarnation of a member.

**What is mended.** A reader now believes a claim only from the process in the seat. That process has vouched for every entry with a receipt, so each lie that could be believed can be proven. Any other claim is as good as silence, though it is still compared and disputed, so that a lie within its ledger's clock is proven as before. The price is that a restarted member's claims do not count until the next epoch, which takes about a second.

**What is open.** The script demands that this liar be exposed, and it is not. We found no sound proof:

| Proof | Why it fails |
|---|---|
| The claim, and another incarnation's vouch in that epoch | It can frame an honest server. A faulty council certifies two epochs with one number. The server vouches in one, loses its disk, and takes a seat in the other, whose two colluders feed it the same entries. Its true claim there is byte for byte the liar's. Neither a ledger nor a claim names the seats |
| The claim, and the epoch's certificate | The same. No proof may rest on the council's word |
| A claim under a process's first seal, or under seals that do not chain | It convicts only this script's rogue, which could number its seals better |
| A challenge | The old ledger's receipt answers it, so it ends in nothing |
| A new form of claim that names the seats | Sound, and it would convict the script's rogue. But a rogue would then name other seats. That claim is about an epoch which does not exist, and is ignored, just as this one is now. It would change three formats, and protect nobody more |

So this is the case of [A400](bug-a400-invented-long-ledger.md): a statement about a life that the server could have had and lost.

`TestAClaimOfAProcessWithNoSeatCountsForNothing` and `TestAProvableLieOfAProcessWithNoSeatIsStillProven` show the mend. `TestAWriteThatAnotherIncarnationHidesIsProven` is expected to fail.
