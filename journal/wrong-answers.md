# The known losses and wrong answers

**Problem.** A round of patches cured 108 reproductions, but checks from outside went on finding bugs, most of them in or beside the fixes.
Nearly all share one fault: a node or a wallet concludes something from what it has not seen, and each wrong guess gets another rule.

**Decision.** Each kind gets one rule that puts a stated fact, or "unknown", in the place of the guess. This table has every case that was known at `96436352` or found since.
W is from the known issues and a review of them, U from trying each job as a new user, and C from a recorded cluster under faults.

| | what went wrong | rule | test | state |
| --- | --- | --- | --- | --- |
| W1 | The only node between a shop and a rival boots with a wrong clock, and a peer lies. | Ship only on the signatures of all who may make the block. | `NoShopShipsThoughItTurnsAwayBoth…`, `NoShopShipsWhileDecoysFill…`, `NoShopShipsIfTheSaleIsOlder…` | cured |
| W2 | Decoys queue the news of a rival on a slow link. | Ship only on the signatures of all who may make the block. | `NoShopShipsWhileTheyAreQueued…` | cured |
| W3 | Only full pools lie between two rivals. | Ship only on the signatures of all who may make the block. | `NoShopShipsBehindThem`, `NoShopShipsThoughOnlyTheyLie…` | cured |
| W4 | The news of a rival loses a race of 0.2 s. | Ship only on the signatures of all who may make the block. | `NoShopShipsIfTheCheatPaysJustAs…`, `test_no_pledged_sale_is_left_unpaid…` | cured |
| W5 | The rival goes straight to a maker, or the only node between is hostile. | Ship only on the signatures of all who may make the block. | `NoShopShipsThoughTheRivalGoesStraight…` | cured |
| W6 | The customer cancels after the shop has shipped. | Ship only on the signatures of all who may make the block. | `OfASaleThatTheShopHasShipped…`, `test_a_maker_that_is_killed…` | cured |
| W7 | **Loss.** A retry with no order id pays again. | Every order has its caller's id. | `test_a_caller_that_fails_after…`, `test_nothing_is_signed_without_an_id` | cured |
| W8 | **Loss.** A proxy's second node refuses what its first took, and a late retry pays again. | What was signed may be confirmed, until a final block gives its nonce to another. | `TestARefusalThatSeemsFinal`, `test_each_order_reaches_every_node…` | cured |
| W9 | **Loss.** The example wallet does so too. | What was signed may be confirmed, until a final block gives its nonce to another. | `test_the_example_wallet_finds_a_refused…` | cured |
| W10 | A bump that was refused so is confirmed, and `--was-paid` is refused. | What was signed may be confirmed, until a final block gives its nonce to another. | `TestARefusedBumpThatIsConfirmed…` | cured |
| W11 | A stale ledger makes the wallet name the losing version of a bump. | What was signed may be confirmed, until a final block gives its nonce to another. | `test_an_old_ledger_takes_a_bump…`, `test_an_answer_has_every_version…` | cured |
| W12 | A confirmation outlives a fork that the wallet never saw. | What was signed may be confirmed, until a final block gives its nonce to another. | `test_a_confirmation_that_is_not_final…` | cured |
| W13 | A node that is a block behind says a final `unfunded`. | What was signed may be confirmed, until a final block gives its nonce to another. | `test_a_node_below_the_block_that_showed…`, `test_money_in_a_block_that_is_seconds_late…` | cured: `unfunded` names its height, and ends nothing |
| W14 | Two gateways make a payment look out, confirmed or cancelled. | A gateway's word is a report, and names who made it. | `what_two_liars_make_up…` in test_lying_gateways.py | [no cure can exist](order-ids.md#what-no-wallet-can-cure); it says `reported_by` |
| W15 | One gateway falsifies a balance or an income. | A gateway's word is a report, and names who made it. | `a_balance_is_shown_as_its_gateways_report` there | [no cure can exist](order-ids.md#what-no-wallet-can-cure); it says `reported_by` |
| W16 | A wrong snapshot's parts join its correction. | A snapshot is one request, taken whole or not at all. | `test_a_wrong_snapshot_is_answered…`, `test_a_snapshot_that_hangs_or_breaks_off…` | cured: there are no parts |
| W17 | A correction is acknowledged and ignored. | A snapshot is one request, taken whole or not at all. | `test_a_snapshot_replaces_all_accounts…` | cured |
| W18 | So is a complete snapshot after an incomplete one. | A snapshot is one request, taken whole or not at all. | `test_a_snapshot_replaces_all_accounts…` | cured |
| W19 | **Loss.** After a wipe between parts, the rest pass for the whole. | A snapshot is one request, taken whole or not at all. | `test_a_wrong_snapshot_is_answered…`, `test_a_snapshot_that_hangs_or_breaks_off…` | cured: there are no parts |
| W20 | **Loss.** A short disk drops parts that it has acknowledged. | A snapshot is one request, taken whole or not at all. | `SoIsEveryAnswerOnAShortDisk…` | cured: there are no parts |
| W21 | An upgrade keeps the `confirmed` of a missed fork. | An imported ledger is not current until a snapshot has checked it. | `ItsSnapshotTakesBackWhatAMissedFork…`, `ASnapshotThatBeginsWithAnImportedBlock…` | cured, unless that block is older than the snapshot and the nonce is spent on both branches |
| W22 | A sale from the first format never gets `replaced`. | A sale whose sender the folder has lost is `unknown`, until a block brings it. | `SaleOfTheFirstRelease.*` | no longer called `expired`; `replaced` [can have no cure](one-commit.md#a-sale-with-no-sender) |
| W23 | A very slow holder of a confirmed payment causes a gap. | A block brings its transactions. | `test_what_only_a_block_brought…`, the store's model | cured: the search and its gap are gone |
| W24 | So do expired payments on a full disk. | A block brings its transactions. | `TellOfTheSaleThoughItsFileWasDeleted…`, `ABlockThatIsHoursLateConfirmsIt` | cured: the gap is gone |
| W25 | So do they after a reset of the ledger. | A block brings its transactions. | `TellOfTheSaleThoughItsFileWasDeleted…`, `ABlockThatIsHoursLateConfirmsIt` | cured: the gap is gone |
| W26 | **Loss.** After a boot in a halt, a slow clock acknowledges an expired payment. | After a boot, a block is new only if it follows a step with `newest`. | `AfterABootInAHaltNothingIsAcknowledged…`, `NothingIsAcknowledgedByASlowClockThatAnOldBlock…`, `ANewDisksFirstBlockAlone…` | cured after a boot, and on a new disk for any date that the clock rejects. For the others [the interface allows no cure](block-time.md#a-new-disk): `ANewDisksFirstBlockIsNotTaken…` |
| W27 | **Loss.** With undated blocks, a node acknowledges what no peer takes. | Only a block's time expires a payment. | `test_a_wrong_step_is_named…` | cured on a chain, where each block has a time. It stands without one |
| W28 | One peer vetoes the time. | Only a block's time expires a payment. | `NoPeerMovesTheClock…` | cured |
| W29 | An overloaded node shows entries long after their `at_ms`. | Only a block's time expires a payment. |  | explicit: `at_ms` is when the entry was taken |
| W30 | A paid payment is plainly `expired`. | A step is one commit, and a start finds each verdict again from its spends. | The store's model | not seen since; it was never reproduced |
| W31 | A kill just after a fork takes back a right `replaced`. | A step is one commit, and a start finds each verdict again from its spends. | `AnswerAsANaiveChainDoes…`, the store's model | cured |
| W32 | Six seeds of the store's model failed in ways that nobody recorded. | A step is one commit, and a start finds each verdict again from its spends. | The store's model | unknown: nobody has those seeds |
| W33 | A lookup gives a confirmed payment another block's `height`. | A step is one commit, and a start finds each verdict again from its spends. | The store's model | cured: each block lists only its own payments |
| W34 | **Loss.** A short disk drops the spares without checking their files. | What can't be replaced has two copies, and damage is never silent. | `NoDamageToOneFileAfterAnotherCostsAFollowedKey` | cured: there are no spares, and the keys always have two copies |
| W35 | **Loss.** Damage to both copies costs the outbox, the ledger or the events. | What can't be replaced has two copies, and damage is never silent. | `AfterAnyDamageAndAPowerCutInTheRepair…`, `DamagedEngine.*` | explicit: the node tells the chain and the shops |
| W36 | After a failed write, an old cursor passes for one of a new pool. | A cursor names its log. A node that can neither replace nor remove its list of names does not start. | `test_a_node_that_can_neither_replace_nor_remove…`, `test_a_reader_that_goes_on_must_name_its_log` | cured |
| W37 | A wiped or restored node delivers an id again. | A cursor names its log. | `test_a_reader_notices_a_wiped_or_restored_pool…` | explicit: every reader is told |
| W38 | After a vast flood, `/v1/pool` leaves out some of a cheat's spends. | A cursor names its log. A flood begins a new one, at most once a minute. | `test_after_a_vast_flood_a_new_log…` | explicit: the new log has them |
| W39 | A spare node still reports a key that was removed from a watch. | Removing a key only saves room. | `test_what_a_spare_that_was_down_still_reports…` | the interface says that its events may still come |
| W40 | A replaced payment was `seen` again; `lookup` missed three payments; damage made a guest's payment the gateway's own. | Each is a lead to trace. | `test_a_snapshot_of_another_branch…`, `GuestsOnDisk.OneThatIsRescued…` | [traced](order-ids.md#the-three-leads-of-w40): the first is no wrong answer, the second's likely cause is mended, and the third is cured |
| W41 | **Loss.** A book in which an order's id was edited pays again. | A book whose ids have changed, or that is lost, says so. | `test_a_book_may_be_laid_out_anew…` | cured |
| W42 | A book that the browser evicted locks the web wallet. | A book whose ids have changed, or that is lost, says so. | `test_a_book_that_the_browser_has_deleted…`, `test_a_lost_book_is_named…` | cured |
| W43 | After a boot with a wrong clock, `covered` and `at_ms` go by that clock. | Only a block's time expires a payment. | `test_peers_have_no_say_in_the_time…` | explicit: both go by the clock until blocks correct it, and shops ship on pledges |
| W44 | While the time is in doubt, `/v1/pool/changes` removes an entry as `expired` early. | Only a block's time expires a payment. | `test_in_a_halt_nothing_expires…` | cured |
| W45 | A crash inside a fork, or a restore, gives a shop a needless gap. | A step and all its events are [one commit](one-commit.md). | `OneCommit.*`, `test_a_copy_whose_tables_were_taken…` | cured |
| W46 | A kill at a fork leaves a confirmed payment marked `undone`. | A step and all its verdicts are one commit. | | gone: no answer has `undone` any more |
| W47 | A repeat of a snapshot in another split passes for a correction, and drops later blocks. | A snapshot is one request, taken whole or not at all. | `test_a_wrong_snapshot_is_answered…`, `test_a_snapshot_that_hangs_or_breaks_off…` | cured: there are no parts |
| W48 | **Loss.** A restored wallet file gives an order a new nonce a second time. | What was signed may be confirmed, and an unknown nonce may be the order's. | `test_an_order_gets_no_other_nonce_if_a_copy…` | cured |
| W49 | While a fork is being taken, a lookup shows its parent. | Readers see one committed ledger. | The store's model reads during steps | cured |
| W50 | 10 of 15,100 stories of the store's model have a wrong answer, of five kinds. | [A payment's state is computed](computed-states.md) from the ledger's spends and the time. | The store's model | those five are cured, as are [two more after damage](computed-states.md#after-damage), and [more seeds](many-seeds.md) found W61, W63 and W65 to W67 |
| W51 | **Loss.** A restored file takes a third nonce, if it has another order's expired payment with the second, or was backed up just before the second try was saved. | A later nonce counts as known only if the payment that has it is in the file. A try is given up only as the next is saved. | `…takes_no_third_nonce…`, twice | cured |
| W52 | A file that is restored from before a confirmed bump refuses the payee's id, and giving up pays twice. | The payee's word may name a payment that the file lacks. | `TestAFileThatIsRestoredFromBefore…`, the wallets' model | cured |
| W53 | **Loss.** An order is given up and paid with a lower nonce. A backup from before that pays it again. | A backup lacks what was made or given up after it. |  | a limit, as at `96436352`: [no rule makes a restore safe](limits.md#proofs), and [the two that would end this story](order-ids.md#a-restored-file-could-not-finish-an-order) cost too much |
| W54 | A node that is stopping refuses a step, and then has it. | A step that the store has gets its `200`, or no answer. | `test_a_stop_refuses_no_step…` | cured |
| W55 | During a fork's step, a gateway's lists call a payment `seen` that both branches confirm. | Readers see one committed ledger. A list waits for the step's end, and reads all its states in one turn. | `AnAnswerHasTheStatesOfOneLedger…`, `test_what_both_branches_confirm…` | cured |
| W56 | A node whose clock is slow calls a payment `covered` within two minutes of its rival's expiry. | A rival counts until both clocks have left it behind. The blocks alone had ended it. | `ExpiredRival.*`; seeds 92550037 and 91441017 of the shops' swarm | cured. The clock was 13 s slow, and not minutes, as we had guessed |
| W57 | Rivals in two full pools both stay `covered`. | A full pool sifts what its peers hold, and has room for rivals. | `FullLine.*`, `test_rivals_in_two_full_pools…` | cured, unless only full pools that hold neither lie between them |
| W58 | A busy maker forgets marks, and a snapshot then lowers `final`. | Only a final block's time ends a mark. | `Shelves.*` | cured |
| W59 | **Loss.** A stray file makes an upgrade give up the shops' events and keys. | [A file is the node's by its checksums](upgrades-and-resets.md#a-stray-file). | `test_files_that_are_only_named_like_its_events…` | cured |
| W60 | **Loss.** An operator's reset deletes the shops' events, and sends no `unsettled`. | [A reset is a snapshot of nothing](upgrades-and-resets.md#a-reset). | test_ledger_reset.py, the store's model | cured |
| W61 | A replaced payment is never `final`, if only its account shows the spend. | [A verdict has the height at which it came](many-seeds.md#a-replaced-payment-that-was-never-final). | `test_a_nonce_that_only_an_account_shows…`, `test_a_fork_that_spends_it_in_a_later_block…`, three stories of the store's model | cured |
| W62 | A wiped node is `watching` with no step since it became `ready`. | `ready` has one meaning, for the status and for the watch. | `test_a_first_block_makes_no_node_ready…` | cured |
| W63 | **Loss.** A repeat is acknowledged by a record that a power cut left in one file, and that file is then damaged. | What a start finds has two copies before it counts. | `WhatAPowerCutLeftInOneFile…`, the store's model | cured |
| W64 | A payment with a spent nonce stays open, if it came in the middle of a large block. | [The ledger alone says what is spent](many-seeds.md#a-spent-nonce-that-stayed-open). | `ASpentNonceThatComesBetweenTwoPieces…` | cured |
| W65 | A payer keeps an old balance after two snapshots of a large ledger, and is turned away. | Whoever a rollback enrols is reviewed when its payment is confirmed again. | A story of the store's model | cured |
| W66 | A watch gets a needless `late-key`, after a power cut as it was made. | | `AFirstStepJustAfterAStart…` | [open](many-seeds.md#left-open) |
| W67 | An own payment that a back-dated block replaced, hours after its expiry, turns `unknown`. | | `AnOwnPaymentThatABackDatedBlock…` | [open](many-seeds.md#left-open) |
| U1 | The chain lists a payment that failed, and the till ships. | The chain says what it means, in one step. | `test_a_failed_payment_is_replaced…` | cured |
| U2 | The chain drops its newest block and has no way to say so. | The chain says what it means, in one step. | `test_a_fork_with_no_block…` | cured |
| U3 | The chain lists payments by another hash, and a paid sale is `replaced`. | The chain says what it means, in one step. | `test_a_wrong_step_is_named…` | cured |
| U4 | The chain leaves out the payer's account, and `best` offers a confirmed payment. | The chain says what it means, in one step. | `test_a_wrong_step_is_named…` | cured |
| U5 | Yesterday's blocks are replayed, and a valid payment gets `bad-expiry`. | Only a block's time expires a payment. | `ADateThatOnlyOneOfTheTwoRejects…` | cured: it gets `ledger-behind` |
| U6 | The chain is stuck far behind, and a funded payer gets `unfunded`. | A ledger below its peers' is not current. | `test_a_ledger_that_stays_below_its_peers…` | cured |
| U7 | Two peers are on different forks, and nothing shows it. | The status has the newest block's hash. | `test_each_step_and_each_start…` | cured |
| C1 | **Loss.** After a snapshot, `complete_through` passes a sale that is not fetched yet, and the processor never ships it. | A block brings its transactions. | `test_what_only_a_block_brought…`, the store's model | cured: the search and its gap are gone |
| C2 | A backup that is unpacked over the folder gives no gap, and a false `confirmed`. | The events are in the ledger's commits, and each run leaves its count of commits in a file's name. | `test_a_backup_that_is_unpacked_over_a_fork…` | cured |
| C3 | The documented way to forget shops' keys does nothing. | A start that finds neither the second copy of the keys nor the file beside it ends every stream. | `test_the_guides_way_to_make_a_node_forget…` | cured |
| C4 | A watch's page pairs one block's `height` with another's `hash`. | The ledger shows its height and hash together. |  | cured by construction, with no test of its own |
| C5 | A copy of a running node that spans a fork has wrong accounts. | The accounts and the blocks are in one database. | `DamagedEngine.*` | cured: a copy that lacks part of a commit is damage |
