# A log that lacked a fork brought a `confirmed` back

**Found by.** An outside check of the operator's tools and the stored data at `96436352`.

**How it showed.** A fork had undone a payment. One damaged byte in the outbox's file of that minute made it `confirmed` again. So did events that were older than the ledger: from a copy of a running node, or since their newest file had vanished with its spare. The node was `watching`, and a shop shipped unpaid.

**Cause.** A stored verdict was believed for as long as its height stood. Only the later record that erased it said otherwise, and nothing tied a log to a branch. That record's file also lost its copy after a minute.

**Fix.** The outbox and the events each note the ledger's newest block, with the mark that tells it from other branches'. If a start finds another block there, or finds the outbox damaged, it holds that log's verdicts against the kept blocks, and erases those that none bears out.
Events that are older than every kept block can't be checked, so each of their sales is `unknown` unless a kept block lists it. An outbox file that has erased a verdict keeps its copy.
The first version let a `replaced` stand if its nonce was still spent. An outside check showed that wrong after an incomplete snapshot, and after a second fork. Each is now judged anew, unless [its very block stands](#a-right-replaced-was-taken-back).
The same check found the outbox noting the block before, if its payment was not in the pool yet.
The first version also read the ledger before it was made, at a start that finished a rollback. Seed 100000312 of the model crashed by that, in some runs.

Playing a rollback of all kept blocks at such a start would have needed less code. But it brings every record of 80 minutes to memory and writes it twice, which a damaged or short disk may not survive. Checking at every start would read all records.

**Cost.** 16 bytes in the events' notes, and one small item in the outbox for each block that settles an own payment. Older files lack both, and open as before. Such a start reads the ledger's blocks twice, and that log's records of those heights: 5.4 s against 1.6 s with 300,000 sales, in one run on busy cores. A kill in a fork can cause it too.
On a chain that undoes own payments each minute, the outbox takes twice the disk.

**Test.** tests/process/test_old_logs.py, and `Safekeeping.OnlyAFileThatTookAConfirmationBack…`. The store's model was also run with the check forced at every start, which must change no answer.

## A right `replaced` was taken back

**Found by.** [Fresh seeds of the store's model](../outside-checks/last-runs.md#the-stores-model) at `2f51fccb`, eight of 46,000. Judging each `replaced` anew had caused it.

**How it showed.** A kill just after a fork leaves a log that lacks it. An expired sale that was rightly `replaced` below the fork then got `unsettled`, and `replaced` again. On one seed the second verdict was `unknown`.

**Cause.** A block lists what it confirms, but not what it replaces. So the check could not tell a verdict of a block that stands from one of a dropped block at the same height.

**Fix.** Each such verdict keeps 32 bits of its block's mark, and stands if the ledger has that block. One from an older release has none, and is judged anew.
Looking for the rival in the kept blocks was weighed. But the rival may have left the pool, and its id alone does not show its nonce.

**Cost.** Four bytes in the outbox for each own payment that is replaced. A sale's record had them spare. Each record in memory takes 8 bytes more.

**Test.** `StoreModel.AReplacedSale…`
