# After a crash, an expired sale stayed `replaced`

**Found by.** Not recorded.

**How it showed.** On a chain that lists no accounts, a block replaced a sale, which then expired. The chain dropped that block, and the node crashed before it had logged the event. The shop never got `unsettled`.

**Cause.** Only the rollback named the sale. A restart had no account to compare it with, and did not know which block had replaced it.

**Fix.** The event now notes the height under which the ledger recorded the replacement. If a restart finds that height within the ledger's reach and the record gone, the block was dropped.
So that a record is never missing for another reason, events wait for the ledger's sync, and a replacement that outlasts a rollback is recorded again. That can delay an event by one sync and 50 ms.

**Test.** `OneReplacedSale`, in `tests/store/shop_events_test.cpp`.
