# Today's protocol across machines

The [last run of 14,000 real nodes](cluster.md#at-full-size) is three protocols old, and no chain's load has crossed machines.

## The questions

They were written before the runs. One machine of 32 cores holds about 500 real nodes at 400 payments a second, or 25 at 10,000, so it can answer neither.

1. **Do 14,000 real nodes match the simulator?** They find each other by discovery, and carry black-holes. Then a tenth of the machines restart, the network is partitioned once, and there is a spike.
   Four machines first show what a node costs there today, and so how few will do. Twenty then show whether a real seed can serve its 700 newcomers at once, before 200 depend on that.
2. **Does a network carry 10,000 payments a second through a failure?** About 200 nodes with a chain, some with 120 peers, on the kernel's TCP with delay and loss. A tenth of the machines lose power. At what rate are wallets refused?
