# Catching up on a busy machine

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [catching-up-again.md](catching-up-again.md) and [coming-back.md](coming-back.md): stamps, slow beats and challenges as the way to catch up have gone. Asking for the feed again stands.

## The problem

Whatever stops an audit, the remedy is the full form ([one-remedy.md](one-remedy.md)). We had only timed that on machines with room to
spare. The check from outside ([blackbox.md](../blackbox.md)) runs three servers and a gateway on each of eight two-core machines, at about 80% of
their processors, and allows 5 to 30 s after each of 18 faults. The union was not well again after 14 of them. Shards waited for leaders, honest
servers were suspected for answering slowly, and each fault began before the last was over. No promise of safety was broken.

A profile of 24 servers, after a firm had been away for 7 s, showed 24 s of processor time in building and checking full forms, against 35 s for serving
in those 7 s. Half of it was signatures. A machine that has a fifth to spare therefore needs several times the outage.

## What was tried

The check's rate, timetable and allowances stayed as they were. One run each.

| Commit | Change | Faults not recovered from in time |
|---|---|---|
| cbaf430 | | 14 of 18 |
| dee0636 | A full form's signatures are checked in batches, and more good ones are remembered ([beats.md](../beats.md)) | 12 |
| d8448d7 | Batches of 512 and not 64; two places for each remembered signature; beats of 7 ms and not 6; and **slow beats while starving** (8b65487) | 3 |
| fe61dd6 | None meant to affect this; other virtual machines | **11** |

So one run says little, and the gain is not shown to last ([blackbox.md](../blackbox.md#what-it-found)).
The third row's changes were not run apart, but by arithmetic the first three save only a few tenths. At this load about one request comes in a beat, so
serving costs by the beat and hardly by the request. Beats of 30 ms give most of that back to the catching up, and cost nothing that callers had: their
p99 during a recovery was 200 ms already.

A server cannot simply slow down whenever it has challenges to answer, or any firm could keep it slow. So it compares the processor time that it gets with
what its running jobs alone would use (since removed: see [coming-back.md](coming-back.md)). On a machine with room it never slows. On one without, a flood of
challenges can hold it to slow beats, which is no worse than what the flood does to it anyway.

## Counting before tuning

We had put the cost down to signatures, and meant next to verify only the part of a segment that was asked for. That was a wrong guess. We first
repeated the failure on one 32-core AMD EPYC virtual machine: the eight hosts on loopback, each held to one core by a cgroup, which leaves them 87% busy.
There the union collapsed. Checking signatures was only a seventh of the work on full forms, and that work took 270 s of processor time in 88 s.

So we logged every segment that was built or checked, and why. In the first three acts witnesses gained 750,000 entries, and for that **4.9 million were
built and 7.1 million checked**. The cost was repetition:

- Everyone who had taken up an overdue audit challenge, gateways included, replayed its answer. Slow answers drew in more of them.
- A witness that lacked a few inputs fetched a whole segment, back to its checkpoint.
- A witness whose own replica was behind lost its replay at the first read, and fetched the same segment again, a little longer each time.

One run each, of about 90 s, on a machine that was busy with other work. A rogue's flood of challenges is among what was built.

| Commit | Change | Entries checked | Built | Calls failed | Acts late, of 3 |
|---|---|---:|---:|---:|---:|
| e8a0f41 | | 7.1 million | 4.9 million | 38,962 | 3 |
| 8fa513f | Against a silent server, spread a send challenge, whose answer is one signature. Check one copy of an answer at a time. | 3.0 | 3.7 | 5,828 | 3 |
| 1b2e19c | A stuck witness asks to be fed again from where it stands | 2.5 | 3.2 | 6,413 | 3 |
| a0c17f7 | A replay that lacks its root waits for it | 2.9 | 3.2 | 8,806 | 3 |
| 5b5c0da | One pass over a segment, not two (d45155a). A witness makes the roots that it missed from its own records. | 2.1 | 3.5 | 3,715 | 1 |

Waiting for the root gained nothing alone: each acknowledgement that the replica needed to catch up still cost a full form. It stays for a replica that awaits a snapshot.

## On eight machines

That stopped the collapse, and hardly helped on real machines. There the late acts were those in which a wiped server or a successor audits **all that is
retained**. [stamps.md](stamps.md) has the cure. The rows are one run each on the same eight two-core machines, which were 80 to 90% busy between faults
but for one or two. All but the first and the last three logged each segment. We have no run of the old code on them.

| Commit | Change | Acts late, of 18 |
|---|---|---:|
| 5b5c0da | As above | 12, and six shards were lost to a second rogue before the first was replaced |
| 2e1e2c0 | None meant to affect this | 9 |
| 109f00f | Stamps. No audit challenge to a server that is silent and owes a send challenge. | 7 |
| d89a1f5 | A request for a stamped segment waits behind no full form. A restart's segment is replayed once, for both its streams. | 8, and one shard lost likewise |
| 19ce4a4 | A successor goes by stamps for a stream's ancestors too. Four shards are learnt at once, not two. More time for feeding again. | 3 |
| a77f024 | A full form is built once for both witnesses; 44% had been built twice | 3 |
| 2da5add | Four stamped segments are read at once for a firm, not one. Less to do for each entry. | 1 |

Two of those rows mend our own mistakes. Requests for stamps first waited in the line for challenges with 2 s to spare, timed out under load, and
sent the witness back to full forms. And only the stream that a successor was told to study went by stamps, not the ones that it continued.

## Counting again

These rows are from a second set of such machines, one run each, and from the working copies just before the commits named. The last two logged each segment.

| Commit | Change | Acts late, of 18 |
|---|---|---:|
| 2aee31a | Up to eight stamped segments for one request | 1 |
| d968e80 | None meant to affect this | 3 |
| ca4dd2a | Three kinds of needless full form are spared | 0 |

We had expected the first to end it, and it made no difference that one run can show. So we counted the second run's full forms by why they were fetched.

| Share of the entries fetched in full form | Why | Now |
|---|---|---|
| 33 to 46%, after power cuts of all eight | A restart's segment, once for the stream that ends in it and once for the one that opens. d89a1f5 had spared that only if the newer was asked for first, and it seldom was. | The older waits for the newer, for twice `patience` at most |
| 21%, while seats moved | The exposed server went on auditing the two that stay. Nobody had ever told it that it was exposed. | Its fellows do, and it stops |
| 19%, while seats moved | The same open segment again, mostly for a successor. It was level only if an audit took under 3 s, which on a busy machine it did not. | It is also level if the log has grown by less than a segment |

The margin is thin: one move was over with a tenth of a second to spare.

## What it cost

- **More ways to put off a challenge.** Someone who had written none of it found nine holes in a review, and each has a test in `stalling_test.go` or
  beside it (058c587). Three let a rogue delay its exposure for ever: by showing the wrong stamped segment, by always owing one send challenge, and by signing ever lower positions.
  One of our own tests passed with its feature taken out.
- **A little time where there is no shortage.** Feeding again gets 2.5 s before the full form is asked for, which took a plain restart's recovery from 1 s to 2.
- **A breach of P4, now taken out.** To spare its fellows, a server that knew itself shunned fetched nothing more (109f00f). Its deadlines still ran, so an evicted
  witness came to suspect an honest server for good. Simulator seed 1,000,045 showed it, after some thousands had not.
  With that undone, each fellow's full form named senders that had it fetch the other's, for as long as it kept its seat. Now it fetches what it is shown, and follows up no senders (3a6dd57).
- **A shard that stood still on a lossy network.** A server fed a witness again only once for each spell of spelling out, which grows to 8 s. A second lost frame then waited for
  the full form, by when the leader had stepped down (seed 1,003,459, with 3% loss). It now feeds again for every gap beyond the last, up to ten times a second.
  We first set no such limit, thinking that each entry would be sent at most once more. But each time reads the whole open segment, and a rogue can make a new entry at will.
- A server that has restarted can put off an audit challenge for its earlier stream by twice `patience`, by not showing the later one.
- A leader that is in doubt could refuse its clients for ever and be trusted. The old code had hidden that by holding fewer elections (2e1e2c0).

## Not built

- **Checking only what the challenge asks for**, after a restart. It would save about an eighth, and make the test of an answer depend on what its asker knows.
- **Not checking one's own full form.** A signed full form with one damaged signature is a proof, so that check guards P4.
- **Slowing the beats of a starving server's neighbours.** They take most of the machine, and nothing tells them. A signal from the kernel would also slow a busy machine that has no fault.
- **Workers of their own for snapshots.** A small shard's takes several round trips, each of which waits behind full forms, and came to 10 s from the busiest machine. We would try that next.
