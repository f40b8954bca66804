# What rules 4 and the fixes beside them cost

> **Current.**

At a light load, nothing that we could measure. Each bug's entry has what its fix costs in availability.

We ran `ledgerwatch-lab bench --duration 10s` on 32 idle cores, three times at each commit in turns, with 8 servers and 64 shards. No call failed. The peak was not measured.

| Load | Measure | 13fd760d | bd3c720a |
|---|---|--:|--:|
| `--rate 10000` | Calls a second for each core | 1,243 to 1,259 | 1,238 to 1,266 |
| | Writes' p99, ms | 9.0 to 9.2 | 8.4 to 9.1 |
| | `audit_ratio`, % | 0.8 to 0.9 | 0.8 to 1.0 |
| `--rate 1000 --payments 8 --value-size 200` | Payments a second for each core | 109 to 111 | 111 |
| | p99, ms | 17.8 to 18.5 | 17.5 to 18.5 |
