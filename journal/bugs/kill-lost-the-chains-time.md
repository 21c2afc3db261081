# A kill just after a block put the time in doubt again

**Found by.** [Seeds 12010031, 312003232 and 412008021 of the store's model](../outside-checks/last-runs.md#the-stores-model) at `2f51fccb`.

**How it showed.** Blocks had borne the time out, and the node was killed soon after. It then said `ledger-behind` to lookups and wallets, until more blocks came.
On the fresh seed 113001930 its clock was also an hour slow, and it called an expired payment `seen` and `covered`.

**Cause.** The pool's manifest keeps what the node knows of the time. It was hurried to disk when the time first stood, but not when three blocks came to agree, and that waited up to 2 s.
Nor did the block's `204` wait for it. In two seeds the machine slept in between.

**Fix.** Both changes are hurried, either way, and the block that brings one gets its `204` once that is on disk. Hurrying alone cured only 412008021 of the three.
The model allows a second for this, and counts a sleep towards it. Counting only running time would have passed the other two, but would have loosened the model.

**Cost.** About two blocks after each boot wait for the pool's writer too.

**Test.** `test_a_kill_just_after_the_third_block…`, `StoreModel.ALookupIsAnsweredAfterASleep…`, `StoreModel.AnExpiredPaymentIsNotCovered…` and `StoreModel.NoWalletIsToldToWaitForNothing`.
