# The lab: faults, load and checking

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

Measurements are from a 32-core AMD EPYC virtual machine (128 GiB, one virtual disk) that was also doing other work.

## Partitions are routes

Partitions and delays have to work without root, and must not slow a benchmark that has none. A proxy on every connection
would copy every byte twice more, and firewall rules need root, so neither was tried. Each member has a routes file instead,
which the lab points at a black hole or at a relay that delays; otherwise traffic is direct. Servers send only on connections
that they dialled, so a one-way partition is just one side's routes. The costs:

- A partition ends the connections across it, where a real one would leave them hanging. `pause` covers that case.
- A client has one connection for both directions, so a one-way partition cuts it both ways.
- Members look at their routes every 100 ms and acknowledge nothing, so `fault` waits 350 ms and trusts that they have.

The black hole first accepted each connection and read it. That takes one of the lab's files for each pair of members
across the cut, and 30 of 100 servers cut off were suspected by 2,371 pairs. Now it is a port that accepts nothing, so
the kernel drops the calls, and there is one for every eight servers, so that the callers do not run out of ports.

`bench --servers 4 --shards 4 --rate 100 --duration 3s` gave a median read of 8.6 ms, 12.8 ms with `--rtt 2ms`, and 47.9 ms
with `--rtt 20ms`: two round trips, as a read with a quorum round should take.

## The benchmark checks every answer without keeping values

A value is generated from its key and its write's number, so a read is checked by generating it again. Revisions order a key's
writes, so staleness is one comparison with the newest revision that had been seen when the read began. That misses two
concurrent swaps that both win, so at the end each key's writes are sorted, and each must have found the one before it.
Generating and checking cost 0.85 µs an operation (`go test ./internal/lab/bench -bench Generator`).

## Writes of unknown outcome, and Porcupine

A write whose answer was lost may happen at any later time, so each one doubles the search. The long fault test
(`LEDGERWATCH_LONG=1 go test ./internal/lab/history -run TestLong`) recorded 491,750 operations on 64 keys, 1,558 of them such
writes, and the first checker could not decide it. That one saved history was used to try the rest:

| how unknown writes are treated | result |
|---|---|
| Dropped if every revision seen on the key is explained without them (1955b38) | one key undecided after 2 minutes: a single unexplained revision brings them all back |
| Never placed where they change nothing, or hide another unknown write | a key undecided after 20 s |
| Also never credited with a revision whose value is known to differ | a key undecided after 5 s |
| A put is placed only where the next revision that any answer shows belongs to no answered write (8200dba) | all keys pass in 6 s |

The wrong guess was to model the unknown revision as "some number, to be fixed by the next answer". Every answer gives the key's
revision, so the history already says which numbers are possible. The last rule only refuses orders, so it cannot pass a bad
history; `TestManyUnknownWrites` guards against its failing a good one. The workload and its limits were not changed.

## One harness for the tests, and two loads

Five packages of tests had each wrapped a union for themselves, with their own ways to fail, to wait, to run the verifier and to fetch
evidence. Three more picked ports in their own way. They now share `labtest` and a few methods of package `lab`, and the tests of overload
are among the hostile ones. No test's limits, timing, workload or seed changed. It saved only about 80 lines: we had taken the lab's size
for repetition, but most of it is the simulator, the black-box check, the rogues and the tests themselves.

Two loads remain, each with its own checker, because neither can do the other's work.

| | `history` | `bench` |
|---|---|---|
| Schedule | One call at a time on each of a few keys, which keeps a search small | Fixed, however slow the answers are, so that waits are honest |
| Keeps | Every call | 24 bytes for a write, and nothing for a read |
| Checks | Linearizability, by search, with deletes | Each answer against the revisions so far, without deletes |

The black-box check has a third, so that a mistake in these cannot hide a fault from it.
