# The baseline

> **Superseded** by [verify-then-act.md](verify-then-act.md): these figures are of the first design. [performance.md](../../docs/performance.md) has later ones.

Later versions are measured against commit **507c4ca**, the first whole store with its benchmark.

    go build -o bin/ ./cmd/...
    bin/ledgerwatch-lab bench --servers 24 --shards 2000 --rate 40000 --duration 15s

That is the peak mix on 100,000 fresh keys, from 8 clients, with real syncs and every answer checked. The machine was a
32-core AMD EPYC virtual machine with 128 GiB and one virtual disk, running nothing else. All 24 servers and the load
share it.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `ops_s` | 39,951 | 39,901 | 39,915 |
| `failed` | 0 | 0 | 0 |
| `wrong` | 0 | 0 | 0 |
| `read_p99_ms` | 43.4 | 44.3 | 45.8 |
| `write_p99_ms` | 43.0 | 44.3 | 45.2 |
| `server_cpu_us_per_op` | 469.5 | 472.0 | 474.3 |
| `audit_ratio` | 0.0719 | 0.0719 | 0.0722 |
| `commitment_ratio` | 0.254 | 0.254 | 0.256 |
| `audit_lag_s` | 2.44 | 2.44 | 2.41 |
| `read_p50_ms` | 18.3 | 18.3 | 17.8 |
| `write_p50_ms` | 18.5 | 18.5 | 18.0 |
| `client_cpu_us_per_op` | 126.8 | 125.3 | 126.9 |
| `data_bytes_per_op` | 1,727 | 1,728 | 1,724 |

Three runs of 5a79cfa, which differs only in code for lost logs, were taken in turn with these. They had the same cost
(462 to 487 µs) but read p99s of 85.7, 44.3 and 52.7 ms. So 40,000 a second is at the edge of the 50 ms limit, not
safely within it: about **2,100 operations a second for each server core**.

That is a fifth of the peak that we aim for, and dearer than etcd. Nothing has been tuned.

## Since then

6da4a30 has everything that the reviews and the simulator led to, including a question to the witnesses before a client
accepts a stream's replies. Three more runs of each, taken in turn, show that it cost nothing at this load.

| | 507c4ca | 6da4a30 |
|---|---|---|
| `server_cpu_us_per_op` | 485, 482, 484 | 477, 479, 481 |
| `read_p99_ms` | 131.8, 43.5, 39.1 | 42.9, 42.3, 43.3 |
| `audit_ratio` | 0.071, 0.072, 0.072 | 0.071, 0.071, 0.071 |

That ratio is for a healthy union. While witnesses catch up in full form after a fault, or an exposed server goes on
challenging, audit traffic has been seen at two to five times the data.
