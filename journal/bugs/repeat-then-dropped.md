# An acknowledged payment was dropped with the spam

**Found by.** The review of `3fb37f5`.

**How it showed.** A payment got `202`, and a block then left its payer short, so the pool set it aside. A flood of other set-aside payments made the pool drop it. A repeat then got `409`.
It happened if a peer had brought the payment before the wallet did, and always with `--send-proxy`.

**Cause.** The pool spares only entries that are marked as the node's own. The mark was made only when an entry was appended. With a send proxy it was never made, on purpose: spies could find the sender by what its pool keeps.

**Fix.** [`Safekeeping`](../../src/store/records/outbox.hpp) *claims* such an entry. The outbox notes its id, and the wallet waits for the sync of that note. Without a proxy, a claimed entry is never dropped.
With one, the pool drops it like any other, but only after its bytes are back in the outbox. It is then sent through the proxy again.

The first repeat of a peer's payment now waits for one sync. A claim takes about 30 bytes of memory and of disk until its payment expires. The outbox has new kinds of record.

**Test.** `Safekeeping.AnEntryThatAPeerBroughtBeforeTheWalletIsNeverDropped` and its neighbours. On real nodes, `test_a_payment_that_a_peer_brought_before_the_wallet_outlasts_a_crash_and_a_flood`.
