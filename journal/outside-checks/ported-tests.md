# The ported tests

This reads the changes to tests and judges from `aa5633e1` to `ec3dab51`, which brought steps, pledges and order ids. Nothing was built or run. The verdicts are model-labelled.
The last column says what had been restored by `0a9ca414`. [The next reading](changed-tests.md) has the changes since `b9bb2ddb`.

A test of a deleted mechanism may go. A test of what a user sees must keep its faults and stay as strict, and a judge may excuse only what a promise does.

## Passing tests that now expect a failure

Each was listed as a known issue or a limit. Each was a regression all the same.

| test | what changed | verdict | what would restore it |
| --- | --- | --- | --- |
| `NothingIsAcknowledgedByASlowClockThatAnOldBlock…` | It passed as `PeersTime.OneOldBlock…`. The node now acknowledges an expired payment. | A new wrong answer. | Restored after a boot. It is still a known issue on a new disk. |
| Five new known issues of the store's model | 10 of 15,100 stories have a wrong answer, none traced. It was 2 of 140,000, with other stories. | New wrong answers. | Traced and cured by [computed states](../computed-states.md). Their seeds are no longer pinned. |
| `test_rivals_in_two_full_pools…`, four seeds, and `AFullPoolHearsOfARival…` | They fail by `silent_rival`. The judge was rightly left alone. `FullPools.NoShopShipsThough…` no longer asks whether both stay covered. | Breaks the shops' first promise. No pledge rests on it. | Restored: [a full pool sifts for rivals](../bugs/full-pools-between-rivals.md#sifting). Full pools that hold neither are a known issue again, as at `96436352`. |
| `test_twice_what_the_public_uploads_carry…` | It fails by `late`, for 3 payments of 216,202. | Breaks promise 2. | Cure the admission. It still fails, now on seed 702. |
| `return-beside-a-backlog`, seeds 2 and 3; `burst-after-a-heal`, seed 20 | They changed places with the failing seeds 4 and 138. | The bugs are old, but these seeds were changed to pass. | Compare the share of failing seeds before and after. |
| `ConfirmedPaymentsAreInTimeAtAWipedNode…`, seed 9110361 | It is late, and [the limits](../../docs/limits.md) gained a sentence for it. It accepts any number of late payments. | A new limit, where no promise allows one. | Done: it is a known issue, and none may be over 0.1 s late. |
| `TwoHopsThatLie…NoBlockSinceItsBoot` | One honest peer used to prevent it. The passing twin now gives the sender a block. | It follows from peers having no say in the time. | Nothing. |

## Looser tests and judges

| test or excuse | what changed | verdict | what would restore it |
| --- | --- | --- | --- |
| `ThinDownloads.ThatFreshPaymentsNearlyFill…` | It sets `chain.makers=0`. With the default, about every other seed is late. | Its load was changed to pass. An expected failure admits that. | Restored, as it was at `96436352`. |
| Marks beyond 262,144 | A maker forgets those whose nonce a final block has spent. No test reaches that, though 10,000 payments a second do in 27 s. | Only a final block's time was to end a mark. It is sound unless a snapshot lowers `final`. | Cured: they go to shelves on disk. `Shelves.*` has such a snapshot, restarts and power cuts. |
| `…mistaken_word…` | Both calls had to fail. Now either may succeed with any other payment. | Looser, just where a wallet takes a second nonce. | Restored: it demands the exact answers, and counts what was signed. At its own node the order now gets one more nonce, since a final block gave its first to the other. |
| `…lost_branch_calls_no_order_cancelled` | Its wait of 200 minutes has gone. | A fault was removed. | Restored: it waits, and demands doubt and no second nonce. |
| The seventh wallet of `test_each_wallet_repeats_no_confirmation…` | Its answer is not looked at. | Lost. | Restored: it must say `ledger-behind`, the other six must be in doubt, and no file may have a second payment. |
| `beyond_the_promise` | One honest node with too slow a processor excuses refusals everywhere, under 3,000 a second too. | Wider than promise 4, and against V2 of [the list](../../tests/promises/LIST.md). | Done: up to 3,000 a second it excuses only that node. |
| The excuse for a fork, in `judge_pledges` and the pledges' recorder | Any dropped earlier nonce of the payer will do, even one that was confirmed again before the pledge. | Wider than it need be. It is counted. | Narrowed: the drop must follow the pledge, and that spend must be replaced or have expired. The recorder goes by when the sale was made. |
| `expect_promises_kept`, and the swarm | A block now counts as a delivery, and the bound of 1% is not applied. | Allowed, but a pinned seed with a quick chain can't see a slow relay. | Apply `passed()` to the seeds that pin a late payment. |
| `unpaid_sales` of `shipping_checker.py` | It became `pledged_rivals`, with one maker, and is off if that is ever wiped. The soak has no makers. | A fair port of a promise that has gone. But no real maker meets a power cut or a wrong clock in the recorder that judges payment. | tests/process/pledge_soak.py has both. |
| `ShortDisk.AStepThatDoesNotFit…` | The disk gets unlimited room before the retry. | It no longer shows that a node recovers alone. | Done, on RocksDB and with a smaller step. The node did not recover alone, and now does. |
| An unreadable sector of the ledger | Both `spoil_a_sector` and the read error that passes were dropped for it. | Faults were removed, just as its engine changed. | Done. An error that passed had cost the ledger. |
| `SmallLedger.HoursOfBlocks…`, `DroppedBlocksTakeNoDisk`, `AForkNeedsNoRoom…` | A fifth or a tenth of the load, a later baseline, 10% of growth, and more free room. | Looser. | Done for the first. The others need the old loads, with bounds that the engine explains. |
| `test_a_node_acknowledges_no_more…` | It now also accepts `late`. | The bug got worse on that seed. | Cure it. |
| `TheirNodesWatchWithoutABreak…` | Nothing bounds the share of time watching, or the 5 s after a restart. | Lost, though `watching` stays. | Keep both figures. |
| The model's 42 `cured` seeds | The stories draw other numbers now. | They probably pin nothing. | The seeds are gone. `stories.txt` stores scripts, but none of these. |

## As strict, or allowed

- `…reorganisation_begins_between_two_requests` may post nothing, but still nothing else. The example's fee test still demands exactly one payment.
- `Watching.APaymentThatPeers…`, `RivalAtTheEdge`, `OneWayAcross` and `DatedBridge` keep their faults, and ask whether the draft holds the sale. Honest sales beside them must be pledged.
- The judges of missed sales, usual lines and earlier tries are stricter. So are the tests of a kill in a fork, and the model, which lost several excuses about time.
- No scenario's `confirms_after` was shortened, and no test is newly skipped.
- The tests of gaps, evidence, vouching, spares, parts of snapshots and orders without ids went with their mechanisms. That was judged mostly by their names.
- The new excuse `lacks_a_new_block` is one that the interfaces already listed.
- The other new limits follow from the new contract.

## Not read

- Most new tests: those of steps, the feeder, wallets' books, the engine, marks and sheets.
- The store's tests of events and snapshots, `test_snapshots.py` but for its names and one test, and the model's `chain_software.cpp`.
- `tests/judge/waits_test.cpp`, `tests/blocks`, `tests/dev`, the planted patches, and the soak's processor.
