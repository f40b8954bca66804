# What a round and a packet cost

> **Current.**

## The problem

Among 240 servers each takes only 800 calls a second. So nearly all of its processor time goes on what a round costs however little it holds, and packets fill the machines.
