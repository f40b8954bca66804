# One recovery: why the shard is not fenced first

> **Current.**

## The problem

Of 114 files here on lost data, 74 concern recovery. By a model-made count, 20 come from rival pieces of code that work out a base, 16 from a decision that races members and late disks,
and 15 from a charter that says what was signed and not what happened. A redesign promised to end those roots, and to delete about 1,500 lines: censuses, held-back eras, voiding, the survivor's `recover`, gleaning, rewinds and testimonies.

1. An amendment *fences* the shard. The council takes it only while the epoch is current, and then certifies no other.
2. Three new servers collect what is left. Only data that arrives counts.
3. A second amendment names the base. Once certified it is final, so the charter is the shard's lineage.
4. Whatever comes later is [salvaged](salvage.md).
5. If the council is lost, the decision travels in the succession, and a firm signs none that omits a decision which it has signed.

It had been argued, and not modelled.

## The model

[model/recovery](../model/recovery/state.go) plays both procedures in one world, and searches every state with two decisions. CI makes one write. `-writes 2` gave the same verdicts, in an earlier form with up to 16 million states.
Each rule of both procedures has an attack when it is removed.

| Property | Today | Fenced | Fenced, with a census |
|---|---|---|---|
| Two eras never serve at once | Holds | Holds | Holds |
| Each write that comes in reach is served or listed | Holds | Holds | Holds |
| No era begins to serve without writes that are in reach just then | Holds | **Broken** | Holds |
| A rogue with a receipt and no data costs no eviction | **Broken** (L61) | Holds | Holds |
| Each decision in the charter has taken effect | **Broken** | Holds | Holds |
| With the council lost, the firms can finish | Holds | **Broken** by step 5 | Not searched |
| With the council lost, no given-up write returns unasked | **Broken** | Holds only by step 5 | Not searched |

The attacks:

- **Overrun.** The firms sign a decision. A better disk turns up. The decision is published, by a rogue if need be, and is final. The disk's writes go to salvage, where each payment needs a person. Signing takes hours among eight firms, and that is just when disks turn up.
  Today the named servers hold the era back, and the firms sign again. Dozens of scenarios demand that (L3020 to L3022, `TestSequencesOfDisastersOverrunNoDiskThatTurnsUp`), and could not have been carried over as strict.
- **Deadlock.** One firm signs a decision, a better disk turns up, it signs another, and the council is lost. A succession can carry only one, so that firm can sign none. With one rogue silent, nobody can go on.
- **Return.** Without step 5: a rogue publishes a signed decision, its era serves, and then the council and every disk that has the amendment are lost. No file shows it. Today's procedure has the same limit, which is now in [the threat model](../docs/threat-model.md#recovery).

So when it matters most, with the council lost, "signed" and "happened" are two facts again.

## The decision

As it was proposed, fencing is simpler and less safe. With a census it is as safe as today, and its charter is evident. But it then keeps the census and the held-back era, and adds a collector and a second round of signatures to every recovery.
What it would still delete is the inference of which restores took effect, voiding, and the survivor's `recover`. That did not seem worth replacing some 150 fault tests, which encode what the model leaves out: tails, trails, stand-ins and gaps.
The cost of that replacement weighed in the decision, besides the model.

Today's procedure stays, and takes from the proposal what the model shows to stand alone:

- **Only delivered data counts.** The model's `Product | Delivered` loses nothing and ends L61. [That file](bugs/bug-l61-a-receipt-without-records.md) has how it is built.
- **A late disk needs no new councillors** ([H3445](bugs/bug-h3445-councillors-that-start-too-soon.md)).
- **[An archive is a source](restoring-from-archives.md)** like a backup.

The model is kind to today's procedure in one way: it is given the true lineage, which the product infers or asks the firms for.

**A wrong guess.** Its first form told three sets of signers apart and took five minutes. Only "one firm" and "enough" matter.
