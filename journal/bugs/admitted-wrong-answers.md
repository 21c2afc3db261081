# The wrong answers that the records admitted

**Found by.** Most were already known at `3fb37f5`. The review of `3fb37f5` found the rows from the new key to the two runs of the swarm.

The journal and the documents once admitted each of these. This page says what became of them. A test whose name has a dot is in C++.

| the case | verdict | test |
| --- | --- | --- |
| A payer's own stem and its rival were both counted, so the next payment was `unfunded`. | [Fixed](nonce-counted-twice.md) | `StrandedOwnPayments.OneWithARivalInThePoolCountsItsNonceOnce` |
| A `409` came just before a power cut, and the pool showed no rival afterwards. | Probably no bug; see below | `test_a_conflict_with_no_entry_is_excused_only_if_a_stop_may_have_erased_one` |
| Peers with slow clocks did not pass on a rival that was dated far ahead. | [Fixed](rivals-that-stop-at-the-peers.md) | `RivalAtTheEdge.StopsTheCountThoughItIsDatedTooFarAheadToBeHeardThere` |
| A pool did not pass on a rival in its last 10 s. | [Fixed](rivals-that-stop-at-the-peers.md) | `RivalAtTheEdge.StopsTheCountThoughItIsInItsLastTenSecondsThere` |
| A node with a slow clock holds two expired decoys, which block a nonce. | Its doubt [stops the count](rivals-that-stop-at-the-peers.md). That page says what is left for `covered`. | `RivalAtTheEdge.StopsTheCountThoughTheSaleIsTurnedAwayThereAsWell` |
| A cheat hid a set-aside rival from a shop that waits under 10 s. | [Fixed](count-that-reached-back.md) | `RivalAtTheEdge.StopsTheCountThoughItIsSetAsideWhereTheSaleNeverGoes` |
| `covered_for_ms` stopped at 9,999. | [Fixed](count-stuck-at-9999.md) | `Vouching.APaymentThatTheShopDeclinedUntilItsBlockCameCountsLikeAnyOther` |
| A sale in a dropped range was a gap, though a peer held it. | [Fixed for shops](dropped-sale-was-a-gap.md) | `test_a_dropped_sale_that_a_block_confirms_is_reported_and_is_no_gap` |
| A peer put off a gap without end. | Fixed, for [a trickle](stranger-put-off-gap.md) and for [a paid flow](paid-flow-put-off-a-gap.md) | `Gaps.APeerThatHandsOver…`, `Gaps.APeerThatPaysForASteadyFlow…` |
| A snapshot hid sales with no gap. | [Fixed](snapshot-hid-sales.md), also [after an old block](old-block-hid-a-gap.md) | `OneSale.ASnapshotAfterALongAbsence…`, `ShopEvents.ASnapshotAfterALongAbsence…` |
| A snapshot that left out a sale made it `replaced`. | [Fixed](snapshot-left-out-an-id.md), where the snapshot's accounts show it | `OneSkippedSale` |
| A restart forgot a missed payment that had expired unreported. | [Fixed](lost-sale-forgotten.md) | `MissedAfterARestart.OneThatACrashTookFromThePoolIsStillMissedOnceItHasExpired` |
| Beyond two million missed payments, the oldest were false gaps. | [Fixed](gaps-beyond-two-million.md) | `Gaps.NoGapIsReportedForAPayment…`, `CrowdedStore` |
| A crash kept a `confirmed` that the chain had dropped. | [Fixed](crash-kept-confirmation.md) | `OneSale.ARollbackThatACrashHidIsReportedHoweverFarAheadTheNewBranchIs` |
| After a flood, a sale was followed for only a minute past its expiry. | [Fixed](flood-forgot-confirmation.md). An unconfirmed one may be forgotten, and its late block is then a gap. | `ReportedPayments.NoFloodMakesItForgetAConfirmedPayment`, `OneSale.ALateBlockIsAGapIfAFloodHasMadeTheNodeForgetIt` |
| On a chain without accounts, a dropped block left a rival `replaced`. | [Fixed](rival-stayed-replaced.md), also [through a crash](crash-kept-replacement.md) | `Branches.ARivalIsOpenAgainThough…`, `OneReplacedSale` |
| A node that started during a cut watched on one peer of seven. | [Fixed for named peers](watching-on-one-peer.md). That page has the case of discovery. | `Outage.ANodeThatStartsWithOneOfSevenNamedPeers…` |
| A flood to one shop cost the others their events. | [Fixed](flood-took-others-events.md) | `ShopEvents.AFloodToOneShopCostsAnotherNoneOfItsEvents` |
| A node follows 1,024 keys, and can't drop just one. | No wrong answer. The next key gets `409 too-many-payees`, so no shop believes that it is followed. | `ShopEvents.AKeyBeyondTheLimitIsRefusedAndTheOthersAreStillFollowed` |
| A reader of the pool missed entries that a wrong clock had set aside. | Still open, though [the reader is now told](reader-stepped-over-entries.md). A shop's stream is not affected, since it scans the pool again. | `AReaderIsShownWhat…`, and `ShopEvents.APaymentIsOpenAgainWhenAWrongClockIsPutRight` |
| An honest payment shared a tag with an expired one. | [Fixed](shared-spend-tags.md) | `LastExpired.TakesNoSpendForAnother` |
| The ledger forgets confirmed ids that the pool lacks, beyond two million. | Fixed for [own payments](forgotten-own-confirmation.md) and [those that are sought](gaps-beyond-two-million.md). Any other was never delivered, and its account stops it. | `Strays.BeyondTheirLimitAreForgottenButForTheNodesOwn` |
| A new key was answered before it was on disk. | [Fixed](key-answered-before-sync.md) | `test_no_request_for_a_new_key_succeeds_before_the_key_is_on_disk` |
| A stream ended at `expired`, though the chain replaced the payment. | [Fixed](expired-never-replaced.md) | `OneSale.ALateBlockThatSpendsItsNonceReplacesItUntilThatBlockIsDropped` |
| A node said `ready` after its disk had failed. | [Fixed](ready-after-a-failed-disk.md) | `Admission.ANodeWhoseDiskHasFailedIsNotReady` |
| The example wallet did not sync its folder. | [Fixed](example-wallet-pays-twice.md) | `test_the_wallet_syncs_its_folder_before_it_sends` |
| Python's wait retried for ever on an id that ended in whitespace. | [Fixed](wait-never-ends.md) | `test_a_wait_…` in `tests/process/test_clients.py` |
| The operator's guide gave shops a cursor that the node refuses. | [Fixed](after-zero.md) | `test_no_document_gives_shops_a_number_for_a_cursor` |
| Two runs of the swarm with pools of 0.1 MB broke a promise. | Seed 116 is clean now. Seed 120 has [a page](lost-doubts.md); no count reaches 10,000 ms in it. | `test_no_rival_stays_silent…` |
| A copy of a wallet's file can use a nonce again. | Outside any promise; see below | |

**The `409` before a power cut.** A pool judges wallets by all its entries, but shows readers only those that are synced. So a rival can cause a true `409`, and then be lost with the power.
The answer was true when it was given, and nothing promises that a peer's payment is durable. That run's record is gone, so this is the likely cause and not a proven one. The checker excuses it only if a rival had really been sent.

**A copy of a wallet.** Two copies of a key can sign at the same moment, at two nodes. Each sees just what it would see if the other did not exist, so no design can keep both from one nonce.
One node can't help either while the first payment is in its stem, since a refusal would reveal the stem. The wallet's promise is about one file, and [its guide](../../docs/shops-and-wallets/wallet.md) says how to change copies. The chain confirms only one of the two.
