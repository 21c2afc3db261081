# An expired sale stayed `replaced` after its block was dropped

**Found by.** Not recorded.

**How it showed.** A block replaced a sale, which then passed its expiry. The chain dropped that block, and the shop was not told. The documents called this a limit, but a shop is promised that event.

**Cause.** Only the pool reopened replaced payments, and this one had left the pool.

**Fix.** If the payer's account shows the nonce as spent, the `replaced` event notes that. The sale is then compared with the account whenever that changes, and at each start. On a chain that lists no accounts, the rollback names the sale. A crash could still [hide that](crash-kept-replacement.md).

**Test.** The two `OneSale.ItIsUnsettledWhenTheBlockThatReplacedItIsDroppedAfterItsExpiry…`. `ShopEvents.AShopEndsUpWithWhatTheChainSaysThroughReorganisationsResetsAndCrashes` mixes such mishaps at random.
