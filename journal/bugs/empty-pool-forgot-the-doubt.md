# A node with an empty pool forgot that its time was in doubt

**Found by.** [Seed 112010979 of the store's model](../outside-checks/last-runs.md#the-stores-model) at `2f51fccb`.

**How it showed.** The chain had been silent for hours, and a machine booted with a clock that was an hour fast. Its node called a live own payment `expired`.

**Cause.** An empty pool that no block has dated clears its memory of the clock, since a start has no use for it. That also cleared the flag which says that the time is in doubt now. The payment was only in the outbox.

**Fix.** The flag stays.

**Test.** `StoreModel.ALivePaymentIsNotExpiredByOneClockAfterALongHalt`.
