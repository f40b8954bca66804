# Committed adds wait in runs

> **Current.**

## The problem

A committed add waits while one with a lower revision may still come. It kept its lock meanwhile, and a key has at most 4,096 holders.
So when one account's shard stopped, payments between healthy accounts fell from 894 a second to none within six seconds. The model made 1,549 a second with this change, and 35 without.

## Options

|Option|Verdict|
|---|---|
|Only stop counting them as holders|The shard's limit of 16,384 unfinished transactions comes next. Both lists are one long value, which each proof must have|
|A sorted list in the trie|The late add must be put in the middle, at a cost with no bound|
|**Join neighbours between which no add can come any more**|Chosen|

An undecided add gets a revision up to its deadline. So only those of the next two seconds must stay apart, and all later ones form one run, with one sum.
The run keeps the lock of its first transaction. Claims, watches and the resolver thus see an unfinished transaction as before, and needed no change.

A key takes 2²⁰ waiting adds, which need about the room of the versions that they will become. No test reaches that bound.
