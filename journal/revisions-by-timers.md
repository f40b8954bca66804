# Revisions by timers

> **Current.**

## Problem

Revisions came from each leader's estimate of the union's time, which servers agreed on through pings. A late ping, a restart or a lost disk could put a later write below an answered one (W2940, W3565), and each mend added a case.

## Decision

The councillors keep the time, and every other machine knows it only as an interval. Delay then widens the interval, which costs time and never order. The idea is Spanner's and FaRMv2's.
[The model](../model/time/README.md) has the rules, and [package clock](../internal/clock/clock.go) the councillors' and readers' part.

## Options

Simulated medians in ms, at round trips of 2 and 15 ms, without syncs:

|Option|Get|Put|Payment|Frames a second|Verdict|
|---|--:|--:|--:|--:|---|
|Shards' own clocks|2, 15|4, 30|11, 83|In pings|Wrong answers|
|Quorum counter|2, 15|6, 46|12, 76|192,000|Needs no timer, but slow|
|**Intervals**|2, 15|4.6, 30|8.9, 60|2,400|Chosen|

The last two include the deciding shard. We also dropped proofs of entries dated below an earlier stamp, since a rogue would simply stamp low.

## Costs

|Event|Calls|
|---|---|
|Three councillors are down|Puts take 5.5 and 30 ms. A rogue fourth can stop them|
|**Four are out of reach**|**Writes and fresh snapshots stop within 2 s.** Before, working shards lasted ten minutes. Most direct gets go on|
|All jump together|Pause for 0.1 s|
|All restart, or the list changes|Pause for up to 2.2 s|
|A gateway's polls take 1 s|Its writes take 1 s, and its gets of new records up to that. Others' do not. At 2 s, its writes stop|

A leader with slow polls likewise delays its shards. So polls must bypass all queues. A retired councillor must run until the new list has started.

## What the model showed

It reproduced W3400 and W2940 under the old rules. Before any code was written, the new rules passed 4,000 random histories with drifting timers, rogues, restarts, wrong clocks, lost disks and changes of firms.
Each of 35 switches that removes part of a rule was caught. The first draft of the design had been unsound in four ways, so change the model before a rule.

## What building it changed

- A fresh snapshot names its polls by round and not by moment, since a timer that has stood still repeats moments.
- The reserve has its own file and lock, so that no poll waits for agreement or for the table's sync.
- A councillor promises nothing until it has heard a quorum. So a new union starts at the wall clocks' time without first outwaiting a promise of zero, and an old disk catches up.
- The model changes lists one at a time, but amendments can overlap. So a councillor joins even an outdated list, only to leave it.
- A handover needs five old councillors, so an amendment is refused unless that many can keep running. If they die afterwards, a later `set-term start` ends the stall.
- A refusal can show a write too: "this idempotency key is taken" did so before that write's revision had passed. It now waits as a result does.
- Polls are rationed by connection. By key or by firm, one firm's honest gateways could have starved each other of the time.
- Reading `CLOCK_MONOTONIC_RAW` takes a system call: 154 ns, against 38 ns for Go's timer.

[Where the time starts](the-start-of-time.md) is a decision of its own.

## Not checked

Real timers on different machines, and the councillors' load in a large union.
