# An idle server ticks with its peers

> **Current.**

## The problem

An idle server [took 2.2 to 2.9% of a core](full-shape.md#an-idle-server), against a target of 2%. A profile of 32 showed little work and many wake-ups:
Go's scheduler was 19% of the time, its monitor thread 17%, sending pings 11%, and the shards' own steps 5%.

## Ticks on the wall clock

Each server ticked each 50 ms from its own start. So each peer's ping woke it apart, and the beats of its shards, which were meant to share one sync, came over 50 ms.
Now all tick 3 ms after each multiple of 50 ms on the wall clock, and ping at every second tick. No interval is longer, so a failure is noticed as soon as before.
Polls of the council keep each server's own phase. Where clocks differ by over a few milliseconds the gain should go, and nothing else changes.
