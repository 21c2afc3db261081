# 10,000 payments a second across machines

**The question.** Do 200 nodes with a chain carry 10,000 payments a second for ten minutes, on the kernel's TCP with delay and loss, while a tenth of the machines lose power?
The cluster's lab had run a chain only at 400 a second, and several of its parts could not take 6 million payments.

| what was in the way | what was done | what lost |
| --- | --- | --- |
| The lab carried every link's bytes, about 5 Gbit/s here. Loss would have hit its trunks, and not the nodes' TCP. | `--direct`: nodes dial each other. | |
| A planned power loss keeps a second copy of each disk, and copies it back on the lab's main thread. | A real cut. What each node heard of the chain is recorded as it happens, so a machine can rejoin. | Shorter lives, to save disk: a node takes no payment with under five minutes left. |
| Each lab signs every payment, to learn its id. That took 240 CPU-seconds, which would have been added to each outage. | The ids are kept in a file of 192 MB. | |
| Machine 0 sent 48 bytes a payment to each of 99 machines, which works out at 380 Mbit/s. | 8 bytes, since every lab knows the ids. | |
| Each machine watched a pool live, at 35 bytes a delivery: 21 GB of records. | `--live`, to watch on a few machines only. | |
| One lost machine left a run with a chain unjudged, and each record held all the settlements. | Only machine 0 records those, and only it must finish. | |
