# A second day of the nodes' own time

This checks `96436352` from outside, with [day.py](../../tests/soak/day.py): seven real nodes for 24 hours of their time, at 40 times the true speed.
Its four cores were shared with builds, on a machine with four times as many busy threads as cores. A stall of a true second is 40 s to a node, so links timed out, and the deadlines say little.

| acknowledged | faults |
| --- | --- |
| 147,838 | 43 kills, 19 stops, 21 pauses, 40 cuts and three short disks |

**What held.** Nothing was delivered twice, no state or event was false, and no sale was missed without a gap. No node crashed, and no peer was dropped for misbehaving. Without events, no disk took over 22 MiB, and no node over 44 MiB of memory.

**Finds.** The node [forgot own payments up to a minute early](../bugs/forgotten-a-minute-early.md). And the judge flagged 14,129 sales as missed, since it did not look for a sale among the ids that a gap names. With that mended, none is left.

**What did not hold.** With `--grace 2`, 6,021 deliveries were late, and 1,387 never came to one node before they expired. Most followed an absence of hours, while links timed out or the chain replayed its blocks. 595 payments got `queue-full`, and 12 gaps named a payment that a peer held.
Two payments that each had a rival reached no other pool. Both were acknowledged in the ten minutes in which most links timed out. None of this was traced further.

## Again, after the fixes

A second run had seed 2, and the code of `eda4ceab2` before its rebase. Its cores were as busy, but the nodes had a higher priority. It acknowledged 228,559 payments, through 42 kills, 19 stops, 22 pauses, 41 cuts and three short disks.
No payment was forgotten early, delivered twice or missed by a shop without a gap. No lookup was false, no node crashed, and none took over 50 MiB of memory.

The judge still fails it. With `--grace 2`, 4,983 deliveries were late, 553 never came to one node before they expired, 10 gaps were late, and 31 requests got `queue-full`. Those were not traced.
It also flagged four `safe` events for a rival that five pools held. The two that were traced came while the shop's side was cut off, which the promise leaves out and the judge does not.

**The store's model** was to play 200,000 fresh seeds, and got too little of the machine. It played 4,840 at `450e143fa`, from each range. 1 failed: [a needless gap](../bugs/notes-on-a-full-disk.md#left-open).

## A third run, on six cores with a higher priority

This had seed 3, at `f8d72257`. It acknowledged 232,154 payments, through 44 kills, 21 stops, 23 pauses, 46 cuts and three short disks.
Every one got out. None was delivered twice or missed by a shop without a gap, no lookup was false, and nobody was banned. Disks stayed under 28 MiB. No node took over 53 MiB of memory, though one rose from 35 to 47 over the day.

The judge still fails it, with `--grace 2`.

| flags | where |
| --- | --- |
| 3,003 late deliveries, 237 that never came before their expiry, and nine looks at a node that was not `watching` | All at two moments: 272 at one public node, and the rest at the shop's node, as it caught up after over three hours away. Its 30 s are under a true second, so this may be the speed of the run. That was not confirmed. |
| Four `safe` events beside a rival | Each came within three minutes of a cut that left the shop with one public node. The promise leaves that out. |
| 28 `queue-full` | Not traced |

[Shorter runs traced these](../bugs/days-judge-demanded-too-much.md) to the judge.

## A fourth run, with the mended judge

This had seed 3 again, at `d4c84f5b`, for 14.5 hours on three shared cores. That covers both of the third run's catch-ups.
It acknowledged 137,179 payments, through 28 kills, 13 stops, 15 pauses, 27 cuts and two short disks. With `--grace 2` the judge found no breach, but for six `queue-full`, whose excuse has since been taken out again.
On the same record the old judge flags 3,135 late deliveries, 272 that never came, eight looks, six `safe` events and six `queue-full`. No whole day was run with the mended one.
