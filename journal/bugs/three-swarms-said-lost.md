# Three swarms that said `lost` had lost nothing

**Found by.** The shops' swarm with `--edges`. They were traced at `a106f72f`.

**How it showed.** Some nodes lacked payments at their 30 s deadline.

**Cause.** The payments were late, for three different reasons.

| seed | what happened |
| --- | --- |
| 61012659 | Twelve wiped nodes shook hands with their only seed, which was paused for 41 s before it had answered. They knew nobody else, and caught up within a second of its return. |
| 61018216 | Tor was down while wallets paid more than a pool of 0.27 MB holds. Each sender saw a pool under half full. When Tor returned, all pools filled, and the senders kept the rest until blocks made room. |
| 61010599 | Spam filled nearly all pools of 0.18 MB, the sender's and its hops' too. Two nodes had room, but no stem reached them. The payment got out as soon as a block made room, 0.6 s late. |

**Fix.** None for the delays, and the judge has no new excuse for them. But it could not tell such a delay from a loss, since a full pool excused a payment for good. Such a payment is now due 30 s after the last full pool has room.

**Test.** `Settlement.ABacklogThatDidNotFitIsDueOnceABlockHasMadeRoom`.
