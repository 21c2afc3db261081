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

**Cost.** After a boot, wallets are refused until the chain posts its newest block. The promises don't allow that, nor the count of 0. The lab's judge at first excused the refusal until a wrong clock's third block. It now does so only while the chain catches the node up, as the promises do. So the swarm's seed 30374 fails, as did 2 of 400 seeds with shops with no excuse at all. No cure was tried, since fewer blocks would let one wrong date overrule a right clock. The tests are `KnownIssue.ANodeThatBootsWithAFastClock…` and `ANewNodeWithAWrongClock…`. The manifest has a third record, which older programs ignore. The systemd unit lost `ProcSubset=pid`, which hid the id of the boot.

**Test.** `test_wrong_clocks.py`, `AgreedClock.NothingFinalRestsOnAWrongWallClock`, `DatedBridge.NoShopShipsWhileTheOnlyWayAcross…` and `DatedBridge.ANodeVouchesForNothingAfterABoot…`.
In the store's model a power cut is now a boot, and no final answer may rest on the wall clock if blocks have a time. The soak's judge of verdicts no longer excuses `expired`, `bad-expiry` or a third spend after a start.

## Which payments the swarm's nodes refuse

Of the seeds 72000001 to 72020000, the 2,529 that have dated blocks and a power cut or a wipe ran again at `a3796ff2`, with the clock's state printed at each refusal. 34 fail, all by `ledger-behind` alone.
The first refusals of each run were read. All are of ordinary payments, with about 20 minutes to live by the node's clock.

| runs | the node at that moment |
| --- | --- |
| 30 | It has booted, mostly under 3 s ago. The chain has given it no block since. Too few of its outbound peers have given a time, and often none. |
| 4 | One or two fresh blocks have come, and then one that was not fresh. So the chain no longer calls any its newest. Some outbound peers have given no time. These are 72011993, 72013738, 72015064 and 72015991. |

**Where no block and no peer has spoken, `202` can't be safe.** Take a second machine that was off for half an hour, and whose clock stood still. Its disk, its clock and the payment's bytes are the same.
There the payment has expired for every peer, so `202` would be a loss. A disk and an old block show only how late it is at least.

| weighed, and not built | why not |
| --- | --- |
| Take what is valid by every possible time | That is the rule already. No time is too late to be possible. |
| Keep and relay it until the doubt ends | No peer takes an expired payment, and the wallet has had its `202`. |
| Believe the peers that have spoken, if they agree with the clock | A liar that answers first would bear a slow clock out. Many runs have a refusal before any has spoken. |
| Hold the answer back | An answer is due within 1 s. In many runs the doubt lasts longer. |

So the refusals stay, and the judge still counts them. `a106f72f` passes these seeds by trusting the wall clock, which the swarm sets back by four minutes at most.
