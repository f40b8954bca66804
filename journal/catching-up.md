# Catching up on a busy machine

## The problem

Whatever stops an audit, the remedy is the full form ([one-remedy.md](one-remedy.md)). We had only timed that on machines with room to
spare. The check from outside ([blackbox.md](blackbox.md)) runs three servers and a gateway on each of eight two-core machines, at about 80% of
their processors, and allows 5 to 30 s after each of 18 faults. The union was not well again after 14 of them. Shards waited for leaders, honest
servers were suspected for answering slowly, and each fault began before the last was over. No promise of safety was broken.

A profile of 24 servers, after a firm had been away for 7 s, showed 24 s of processor time in building and checking full forms, against 35 s for serving
in those 7 s. Half of it was signatures. A machine that has a fifth to spare therefore needs several times the outage.

## What was tried

The check's rate, timetable and allowances stayed as they were. One run each.

| Commit | Change | Faults not recovered from in time |
|---|---|---|
| cbaf430 | | 14 of 18 |
| dee0636 | A full form's signatures are checked in batches, and more good ones are remembered ([beats.md](beats.md)) | 12 |
| d8448d7 | Batches of 512 and not 64; two places for each remembered signature; beats of 7 ms and not 6; and **slow beats while starving** (8b65487) | 3 |
| fe61dd6 | None meant to affect this; other virtual machines | **11** |

So one run says little, and the gain is not shown to last ([blackbox.md](blackbox.md#what-it-found)).
The third row's changes were not run apart, but by arithmetic the first three save only a few tenths. At this load about one request comes in a beat, so
serving costs by the beat and hardly by the request. Beats of 30 ms give most of that back to the catching up, and cost nothing that callers had: their
p99 during a recovery was 200 ms already.

A server cannot simply slow down whenever it has challenges to answer, or any firm could keep it slow. So it compares the processor time that it gets with
what its running jobs alone would use ([hunger.go](../internal/server/hunger.go)). On a machine with room it never slows. On one without, a flood of
challenges can hold it to slow beats, which is no worse than what the flood does to it anyway.

## Not built

- **Checking only what the challenge asks for.** A segment starts at a checkpoint, so about half of what a witness verifies it has audited before, and after a
  restart nearly all. Skipping that would make the test of an answer depend on the challenge in one more way, in the verifier too.
- **Not checking one's own full form** would save the accused's half. But a signed full form with one damaged signature is a proof, so that check guards P4.
- **Sending the lost part of the feed again**, which needs no signatures. Its pointers lead to the witness's own messages, which a restart has lost.
