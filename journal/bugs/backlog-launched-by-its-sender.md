# After a heal, a sender launched its own backlog

**Found by.** The study of [a sender's own backlog](own-backlog.md).

**How it showed.** A home node acknowledged 16,000 payments in a cut of 40 s. After the heal it launched over half of them at its peers.

**Cause.** All waits ended 5 s after the first link returned, though most stems had yet to leave. The launches then needed the same full upload.

**Fix.** In the 20 s after an outage, a payment's deadline waits while its stem does. The hop must be delivering, and must not be the bottleneck.

| how it is known that the hop is not the bottleneck | outcome in `own-backlog.toml` |
| --- | --- |
| The line's receipts are late | They never were, since each link's window keeps the queue short. 10,982 were launched. |
| Two links are behind, and each has its share of the upload | None was launched on seed 1. But with quiet links one link takes nearly all. 12,000 then went to both hops, and the slowest took 15 s. |
| **That, or the link carries twice the network's normal load and will be clear in 10 s** | None went to a second hop in five runs. One was launched, on an upload of 2 Mbit/s. |

With 40 public nodes, and so quiet links, the slowest payment took 10.0 and 10.1 s on seeds 5 and 6, against 11.1 and 11.6 s. No wallet was refused, against 801 and 708. We worked with those seeds.

**Cost.** A hostile hop that delivers part of a backlog at that speed can swallow the rest. That is then sent again 2 s after its turn, and may be late. The backlog must take the link over 3 s.

**Test.** `Hearing.ABacklogThatTakesTheUploadLongerThanTheDeadline…`.
