# After a start, a node acted on a time that nothing bore out

**Found by.** Known at `a106f72f`, and shown on real nodes once [blocks had to carry their time](undated-blocks.md).

**How it showed.** A node that started with a slow clock acknowledged a payment that had expired for every peer. With a fast one, until its third block, it called good payments `expired`, refused them for good,
acknowledged what no peer would take, and took a third spend of a nonce. With no block for 70 minutes it deleted live entries, which closed its pool.
If it was the only way to a shop, it turned away a sale and its rival, and the shop's count reached 10 s.

**Cause.** A start forgot chain time, but for a lower bound. Until blocks overruled the wall clock, every answer went by it alone.

**Fix.** Chain time *stands* once three blocks agree, or one fresh block and the wall clock. Two rules follow.

- The boot clock carries a time that stands through a restart, as it did through a halt of the chain. The pool's manifest keeps the id of the boot, and the chain's time at its zero. So after a restart the node takes from its peers what they do, whatever the wall clock shows.
- After a boot, or on a new disk, the time is *in doubt* until it stands again. The node then deletes nothing by the wall clock, says `expired` of nothing by it, shows no count, and vouches for nothing.
  A wallet gets an answer only if it holds for every time that is still possible, and `503 ledger-behind` otherwise.

| tried or weighed | why not |
| --- | --- |
| Refuse after every start until a new block comes | A restart in a halt would stop wallets, and so would one whose chain's software is late. |
| Let any block bear the wall clock out | A clock that stood still while the machine was off agrees with the first blocks of the catch-up. |
| Refuse after a boot for as long as the chain has halted | If all nodes boot, a chain that makes blocks only for payments never resumes. The node goes by its clock then, with five more minutes to spare. Ten refused good payments between clocks that were 3 minutes off either way. That leaves [a limit](../../docs/limits.md#the-promises). |
| Hide nothing while in doubt | With a right clock, the node would offer expired payments, and take `expired` back. It hides them, and withholds only the word. |
| Go by the earliest possible time | After an hour off, a node with a right clock would take nothing from its peers. |
| Sync the time before a block is answered | A kill in those milliseconds only brings the doubt back. |

The store's model found two faults in the first version. One late block made the node forget that its chain gives a time. And the outbox gave a payment up by a clock that was in doubt.

An outside check of the second version, on real nodes, found five more.

| fault | cure |
| --- | --- |
| One old block bore out a clock that had stood still, and then overruled it when it was put right. | Only three blocks overrule. An agreement with the wall clock ends when that leaps. |
| A restart carried on the time of a paused virtual machine, against the wall clock and old blocks. | Either of those puts it in doubt. |
| A node in doubt was not `watching`, so after a boot in a halt no wallet could use a nonce again. | It is, and withholds only counts. That is half a cure: `expired` still comes as much later as the machine was off. |
| An open ledger that had once had dated blocks waited for more. | It has no doubt. |
| A clock 3 minutes slow refused everything after a boot in a halt. | Up to 5 minutes, the block's time is used. |

**Left open.** A node that has just booted with a wrong clock still takes from peers by that clock, until its first blocks. It says that it is deaf, but only nodes that have dialled it listen.
If none on the shop's side has, it is as good as down, and the shop is behind a partition. Taking whatever may be valid would have a right clock accept expired payments. It has since learnt to [go by its peers](booted-node-was-a-partition.md).

**Cost.** After a boot, wallets are refused until the chain posts its newest block. The promises don't allow that, nor the count of 0. The lab's judge still excuses the refusal. Without that, `swarm --seed 30374` fails, and 2 of 400 seeds with shops. The test is `KnownIssue.ANodeThatBootsWithAFastClock…`. The manifest has a third record, which older programs ignore. The systemd unit lost `ProcSubset=pid`, which hid the id of the boot.

**Test.** `test_wrong_clocks.py`, `AgreedClock.NothingFinalRestsOnAWrongWallClock`, `DatedBridge.NoShopShipsWhileTheOnlyWayAcross…` and `DatedBridge.ANodeVouchesForNothingAfterABoot…`.
In the store's model a power cut is now a boot, and no final answer may rest on the wall clock if blocks have a time. The soak's judge of verdicts no longer excuses `expired`, `bad-expiry` or a third spend after a start.
