# An upgrade took back a true replacement

**Found by.** A tester of the store, in a random run on real nodes.

**How it showed.** A sale had expired, and a rival had replaced it. At the first start after an upgrade from the first format, its shop got `unsettled` and `expired`.

**Cause.** The old version gave a replacement no height, so the new one looked for the ledger's record of it. But the old version could lose that record in a fork that left the rival standing.

**Fix.** At the upgrade, each such replacement gets the ledger's height, if its account shows the nonce spent. From then on it follows the account, like any other.

**Cost.** If the old version called a paid sale `replaced`, the upgrade leaves that as it is.

**A fault of the first fix.** It also gave that height to replacements whose record stood. A tester of the fix sent a shallow fork as a snapshot, which then took them back. Those now keep their record's height.

**Tests.** `OneSale.ItStaysReplacedAfterAnUpgrade…` and `OneSale.AnUpgradeKeepsTheHeight…`. The random run that showed it now passes.
