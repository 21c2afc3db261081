# A check of the fixes to clocks and queued evidence

This checks `7799856f` from outside, with the unchanged programs as separate processes.
Each find showed three times of three, and passed with its trigger left out. [The fix to clocks](../bugs/time-that-nothing-bore-out.md) caused finds 1 to 5. `831a808e` has 6 and 7 too.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | Z1, Z2, Z5, R13 | After a boot, one old block bears out a clock that stood still, and then overrules the corrected clock. The node acknowledges expired payments, and refuses good ones for good. |
| 2 | Z1, Z5, R13, S2 | A start goes by a boot clock that missed a pause, against the wall clock and the blocks of a catch-up. The harm is the same, and a sale that is about to expire gets a count. |
| 3 | R19 | After a boot or an upgrade in a halt, one expired order stops each of the three wallets. Every clock is right. |
| 4 | R19 | A node with `--ledger open` that once had dated blocks refuses every payment after a boot. |
| 5 | O12, R19 | A node that is three minutes slow, and boots as the chain halts, refuses every payment. |
| 6 | S12, S26 | The only way across is a home node that is 50 s slow. With 600 decoys, a shop ships unpaid. |
| 7 | S12, S26 | So it does if that node is public, and has a much smaller pool than the shop. |

## What held

- **48 runs of earlier reproductions**, chosen for shifting clocks: 46 pass, and none shows a bug. `disk/dropped_snapshot_unconfirms_sale.py` and `shop/dropped_snapshot.py` can't be set up, since their snapshots are refused. So it is at `831a808e`.
- **A gateway that boots three hours fast** repeats its `202`, says `ledger-behind` otherwise, and relays the payment after three blocks.
- **A payment that waits for `--send-proxy`** gets out after two such boots.
- **An upgrade from `a106f72f`** keeps states and events. It refuses new payments until a block is repeated, which CHANGELOG.md says only of a boot.
- **A copied folder** keeps the time in the same boot, and is in doubt in another.
- **One block dated a day ahead or behind**, while running, after a restart and after a boot, loses no payment.

## Altered tests and judges

- **The lab's excuse for `ledger-behind` is wider than the documents.** It ignores the expiry and whether a newest block had come, though operating.md promises `202` then. In a halt it never ends, so it would excuse find 5. The simulator never boots a host (`settings.boot = 1`). In ledger_refusals.hpp the new declaration has taken the comment of `lacked_block`.
- **The lab's excuse for a gap** is sound once three blocks have overruled the clock. It does not check that they have.
- **The store's model** is stricter about final answers. It excuses `ledger-behind` and `queue-full` until three blocks, even with a right clock, which needs one.
- **The soak's judge** is stricter, but for `ledger-behind` before the first blocks.
- **dated_bridge_test.cpp.** The former known issue passes because it restarts the node and does not boot it. The boot is still listed. The test of the room for evidence misses find 7.
- **`NothingFinalRestsOnAWrongWallClock`** has no halt, and no fresh block that is old, so it misses find 1.
- As strict as before: test_chain_time.py, expiry_test.cpp and store/known_issues_test.cpp.

## Left out, and leads

- Boots and pauses were made by shifting clocks. No real virtual machine, container, time namespace or systemd unit was used. All ran on a test network.
- A flood of 18,000 rivals ended with a count of 0 both before and after the fix, so it says nothing of the fix.
- Light wallets were not run against a gateway in doubt. It gives its doubtful `minute` in `/v1/fees`, by which they check their clocks.
- If a chain posts old blocks without `catching_up`, against its documents, two of them after a boot stop wallets for the halt. Three overrule a right clock, and a restart no longer cures that.
- After a boot, one very old fresh block and a restart, a node on a test network has forgotten that its chain gives a time.
