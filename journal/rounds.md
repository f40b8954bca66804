# Rounds that begin by the clock

> **Current.**

## The problem

A batch costs a server over a millisecond however little it holds, and a write waited for a batch at each of four hops. So cheap calls were slow, and quick ones dear.

## What was chosen

Clients send just before a round begins. Servers take all those calls at its start, and all the entries a third of the way in. They sync once for both, and take the vouches near its end.
