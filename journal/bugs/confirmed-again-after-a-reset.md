# After a reset, an old confirmation stood in the way of the new ledger

[The store's model](../../tests/model/README.md) showed two wrong answers, each about once in 100,000 seeds. Both needed a reset of the ledger under a fast clock.

- The clock was put right, and the shop was told `unsettled`. After a power cut it was told `confirmed` again, though no block listed the sale.
- A block of the new ledger spent the payment's nonce. Once the clock was put right the payment was `expired`, and not `replaced`.

## The cause

A reset keeps quiet about confirmations that are too old for a snapshot to list. That was a kind of settlement, `kBeforeReset`, and it broke two rules that the other kinds keep.

- **Only a rollback lowers a settlement, and it leaves a note first.** So when the outbox's log and the shops' log disagree after a crash, the higher kind wins. But a clock could lower this kind, with no note. The shops' log had that, the outbox's had not, and the old kind came back.
- **A record hears of every block.** While it had this kind it was not judged. Afterwards nobody could tell whether the block that spent its nonce had listed it.

The first guess, that two logs for one record can't work, was half right. They can, as long as the first rule holds.

## The fix

The kind is gone. A reset erases the settlement like any rollback, and leaves only the *date* of the old confirmation. The new blocks judge the record as usual.
The date decides one thing: an expired payment with no verdict gets `404` and no event, in place of `expired`. It can never cause a `confirmed`, so it does no harm if a crash brings it back.

The files have the same layout. The start judges each record that has the old kind's number.

Seeds 1048856 and 1029401 are now ordinary tests. Neither answer came in 10,000 fresh seeds, or in 6,000 with extra resets, wrong clocks and restarts.
