# A rogue with random habits

> **Current.**

Independent tests found five ways for one rogue to stop a shard, and the simulator had seen none. Each scripted rogue plays only an attack that somebody had thought of.

`sim --random-rogue` has a rogue draw a few *habits*. Each drops, ignores, delays, repeats or alters one kind of frame or statement, towards some peers, and signs it anew.
A habit lasts until the next order, since a rogue that flipped a coin for each frame would soon let a shard through by luck.
After the storm the rogue stays. Five times it is honest until it has its seat back, draws new habits, and each shard must then serve within 20 s. If it has no seat, a member is crashed, so that it is asked to stand in.

## What it finds

Each mend was taken out by a plant, and seeds were run from 1 until one broke a promise. That is one search each, so the numbers are rough.

| Without the mend of | First seed |
|---|--:|
| [fresh-pings-stop-shards](bugs/bug-fresh-pings-stop-shards.md) | 16 |
| [decoy-vouch-stops-shards](bugs/bug-decoy-vouch-stops-shards.md) | 44 |
| [two-stories-stop-a-shard](bugs/bug-two-stories-stop-a-shard.md) | 83, and 415 [after later changes](changed-fault-tests.md) |
| [split-watermark-stops-shards](bugs/bug-split-watermark-stops-shards.md) | 135 |
| [ghost-consents-block-a-failover](bugs/bug-ghost-consents-block-a-failover.md) | 243 |
| [longer-base-blocks-a-founding](bugs/bug-longer-base-blocks-a-founding.md) | None of 207, before the last change to the habits. It takes three steps in one order |

With all mends in, 1,302 seeds kept every promise, and so did 95 with payments and readers. A seed takes a second or two of one core. Later seeds found [one new bug](bugs/bug-a-retired-councillor-is-never-told.md), in their storm.
The habits were written and weighted by someone who knew these bugs, so the table overstates what it would find of others.

## Wrong turns

- **The first version found only the decoy,** in 60 seeds for each of three plants. The storm had most often cost the rogue its seat, or exposed it, and its habits then met nobody. So it now gets its seat back first, and habits that convict it come last.
- **Most habits are harmless alone.** New incarnations in pings stop nothing unless the rogue also withholds its work. So each set has one habit that is an obstacle.
- **A plant that took out too much** seemed to show the longer base in 30 seeds of 60. It had also let closers propose with one signature.

## Making it find more

CI demands that it finds five of those stalls, and any change of the product shifts the random streams. So each must show at many seeds. These are the seeds with a breach, of those from 1:

| Without the mend of | At first, of 100 | Now, of 60 |
|---|--:|--:|
| two-stories-stop-a-shard | About 0.2 | 2 |
| fresh-pings-stop-shards | 4 | 2 |
| split-watermark-stops-shards | 1 | 2 |
| decoy-vouch-stops-shards | 1 | 1 |
| ghost-consents-block-a-failover | 0 | 1 |

Habits that were aimed at these stalls found next to nothing at first. The stories showed why:

- **A rogue that withheld its signature still closed the epoch.** It had its peer's signature and its own, and proposed by itself. It now withholds the proposal too, in half of its sets.
- **Two stories under one seal are one story.** A member passed its report on, and the other took that as the newest. Each now has a seal of its own. The two honest members are also cut apart for a second at times, so that their pair has a mark.
- **The storm had often exposed it, or cost it the lead.** In half of the seeds it now waits for the storm to end.
- **As a candidate it was seldom asked,** since another ranked higher. The others are now cut off for a second, and it draws habits that need no seat.

With the new habits and no plant, 1600 seeds from 2,000 on kept every promise. The aim was 10,000, but the machine was full.

## What it lacks

It demands that locks end only once the rogue has gone, and does not demand that each false statement is proven or challenged. It orders no errands in advance, and forges no claims or supplies but by garbling. No councillor is a rogue.
