# The baseline

The tag `baseline` is commit `03ca466`: the first on which 420 real nodes kept every promise. Its default is plain Dandelion++ with short timers, which
ran as `design = "quick-textbook"` until `b51f5ad` removed that name: an embargo of 3 s plus an exponential, cut off at 6 s, and 32-byte offers on every link after 100 ms
(outbound) or 250 ms (inbound) on average.

`larkspur-lab testnet scenarios/small.toml`, 30 s at 400 tx/s on 32 cores. CPU and private memory are the mean for a node over the run's 35 s.

| nodes | seed | to 99%: p50 / p99 / max | overhead: home, network | home node | public node |
| --- | --- | --- | --- | --- | --- |
| 10 + 60 (at `3f3ff4c`, before the change below) | 1 | 1.00 / 1.43 / 1.66 | 115%, 115% | 1.51 s, 3.6 MiB | 2.85 s, 7.1 MiB |
| 60 + 360 | 1 | 1.32 / 2.08 / 2.44 | 118%, 116% | 1.48 s, 3.8 MiB | 2.55 s, 7.2 MiB |
| 60 + 360 | 2 | 1.44 / 2.80 / 3.96 | 122%, 118% | 1.50 s, 3.9 MiB | 2.27 s, 7.4 MiB |
| 60 + 360 | 3 | 2.35 / 5.01 / 6.51 | 127%, 121% | 1.58 s, 4.0 MiB | 2.28 s, 8.1 MiB |

None broke a promise. The first attempt at 420 nodes did: each synced its pool 20 times a second, and their one disk stalled ([store.md](store.md)).
With 10 public nodes the p99 is a lottery, since a stem that loops waits for its embargo; another run of seed 1 gave 4.8 s.

The 420-node runs alternated with `62eff30`, which has the present fluff. Its p99 was 4.46, 3.64 and 4.50 s, and its home overhead 9.6%, 8.7% and 12.9%.
**So on that machine the new design was no faster**, and twice slower. The lab flagged all six runs as overloaded, and the machine's host kept its cores
waiting 11, 79 and 130 s in the baseline's runs and about 130 s in each of the others. The times follow that wait, so they compare the host, not the designs.
[results.md](results.md) has the comparison on 70 nodes.
