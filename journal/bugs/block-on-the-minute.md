# A block on the minute, and a restart, turned a confirmed sale into `replaced`

**Found by.** A tester of the core.

**How it showed.** A sale's block came just as a minute began, two minutes before the sale's expiry. The shop got `confirmed`. After the expiry and a restart, it got `unsettled` and `replaced`.

**Cause.** The ledger takes a block first, and the policy then hears of the time and of the block. A new minute made it review the payer in between, by the new nonce and without the block's ids.
So it called the sale replaced, and the ledger recorded that. The block put memory right at once, but a start replayed the record.

**Fix.** The policy hears of a block or a rollback before it acts on a new minute. At a start, a confirmation outranks a later record of a replacement, since existing folders may have those.

**Cost.** None.

**Test.** `BlockOnTheMinute.ReplacesNoPaymentThatItConfirms`, and `OneSale.ItStaysConfirmedThoughAnEarlierVersionRecordedItAsReplacedToo`.
