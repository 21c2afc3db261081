# Faults of the store that are left open

**Found by.** The developers admitted four by `3fb37f5`: the accounts, the dropped range, the reader and the closed pool. Who found the others is not recorded.

Each has a test in tests/store/known_issues_test.cpp that is expected to fail. For the first two, a cure was weighed on paper, and not built. For the rest, the entry says why none exists.

**Accounts are all in memory, and are never forgotten.** Each takes 50 to 100 bytes, and costs whoever makes it a confirmed payment. An empty account can't be forgotten, since its nonce
is what stops a replay. A table on disk would let any stranger's made-up key cause a read on the event loop. It needs a filter in memory, and an admission that can wait for a read.

**The event loop reads old bodies and shops' events itself.** On a stalled disk it waits, if the kernel no longer has those pages. A read that gives up won't do, since callers
take a missing body for one that has expired, and would overlook a rival. Here too, admission would have to be able to wait.
About 25 places read a body and need it at once, most of them in a chain's `Policy`. Calling a slow read a failed disk would stop nodes that now only pause.

**Beyond four million dropped ids, a pool refuses everything in a payer's dropped range.** After a restart, the limit is lower with a `--pool-mb` under 64. [A restart alone no longer causes it](dropped-ids-forgotten.md).
No design cures it within a bound on the disk. Say that a cheat signs 2n spends, and the pool takes and drops any n of them. There are at least 2ⁿ such choices, and the cheat chooses n.
Once n is more than the bits that the node keeps, two choices leave it in the same state. Some spend is in one and not in the other. Taking that spend shows an id twice in the one run, and refusing it is wrong in the other.
A pool could instead drop nothing beyond the limit. It would then be full, and refuse honest payers too. As it is, it refuses only spends of a payer whose own spends it has dropped, and with nonces between theirs.
The refusal itself was a wrong answer, and [that is mended](dropped-range-was-a-conflict.md).

**A reader of the pool that passed entries while a wrong clock had set them aside is never shown them.** A shop's event stream is not affected, since it scans the pool again.
No design cures it within [the interface](../../docs/interfaces.md). Say that entry 1 seems expired, and entry 2 does not. If the clock is right, a reader must be shown 2 within about 100 ms, and not 1. The node can't tell, so it does that.
Then the clock goes back, and a request comes with `after=2`. It may be from that reader, or from one that read both entries before the clock went wrong. Showing entry 1 is a second delivery to the one. Leaving it out is a miss for the other.
[The reader is told](reader-stepped-over-entries.md), which helps only one that heeds it.

**A fast clock closes the pool for up to 70 minutes, if the node could not keep what it expired.** That takes a short disk, or a flood of more than `--pool-mb`, or a clock that was ahead for longer than its probation.
[The usual case is cured](fast-clock-closed-the-pool.md), and no acknowledged payment is lost. For the rest, take two runs that the node can't tell apart: in one its clock is right, and in the other it will be put back.
In the first it must go on taking payments on a bounded disk, so it must forget some ids. In the second it must then refuse whatever may be one of them, or show an id twice.
The argument leaves one thing open. The pool closes all minutes up to the latest that it has forgotten, where it need only close the minutes of the flood. A flood can cover every minute, so that would help only against a careless one.

**A clock that falls behind has the node send its lately expired payments again.** A first hop that saw them before then knows whose they were. [The archive](wrong-clock-took-own-payments.md) brought this fault.
A clock that was right and is now behind shows the same times as one that was ahead and is now right. In the second case the payments must be sent, and a loss is worse than a leak.
Only the peers' clocks could tell the two apart, and no message carries those. That cure was not built.

**A pool that had lost entries stayed closed.** [That is cured](damaged-pool-stayed-closed.md).

## A fast clock on a full disk

A start with under 16 MiB free deletes the pool's files that its wall clock calls expired. If the clock is fast, the pool then refuses those minutes.
Going only by the last time that blocks bore out was weighed, and not built. After a true absence that frees nothing. The blocks that would show the time then get `503` for want of room, and the node never recovers by itself, which is worse.
Deleting only the oldest files was weighed too. One long-lived payment in them closes as many minutes. `KnownIssue.AFastClockOnAFullDisk…` is expected to fail.

## A sale with no sender

`3fb37f5` kept a sale's sender and nonce only in its `seen` event and its pool entry. Once both have gone, nothing in the folder has them, and no peer holds the expired payment. A block names only ids and accounts.
So no design can tell that its nonce was spent on something else. It is now [called `unknown`](../one-commit.md#a-sale-with-no-sender).

## A start reads expired records

An own payment that expired unconfirmed stays in memory, since a late block may confirm or replace it. That takes its sender and nonce, which only its body has on disk. So a start reads up to 131,072 bodies.
A cure needs those two in the index of the outbox's files, which is a new format. [Floods are cured](../reviewed-checks.md) by forgetting such records. Doing that for all would turn a `replaced` into `unknown`. Neither was built, since the cost is only a slower start.

## A confirmation with no height

The excuses of the store's model were held against the promises, and none allows this one. Without it, 81 of 300 seeds fail.
After its expiry, a stranger's payment is only twelve bytes in a ring, which has no room for a height. The answer is still true. A wider ring would have to follow each fork and snapshot too, and was not built. `test_a_strangers_confirmed_payment…` is expected to fail.

## Spares go unchecked

An outside check of the operator's tools at `96436352` damaged `ledger-accounts` under a running node, and then filled the disk. The spares went, and the next start reset the ledger, though a sound copy had been there.
Comparing each pair first was weighed, and not built. Whichever thread meets the short disk gives them all up, in the middle of a write. It would read gigabytes while wallets wait, and mend files that other threads are writing.
A cure needs each writer to check its own files in the background. `test_a_damaged_file_is_mended_before…` is expected to fail.
