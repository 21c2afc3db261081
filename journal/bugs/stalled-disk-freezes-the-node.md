# A stalled disk froze the event loop

**Found by.** The review of `3fb37f5`.

**How it showed.** The pool's syncs stalled for 12 s during a catch-up of 45 MiB. A wallet waited 11 s for its answer, and peers heard nothing.

**Cause.** Once 32 MiB were unsynced, an append waited for the pool's writer. It did so on the event loop.

**Fix.** An append never waits. Beyond 32 MiB the pool says that it takes no more, until half of that is synced. The relay treats this as it does a full pool: it stops fetching,
is not `ready`, and catches up afterwards. Wallets are still served, since the outbox has a thread of its own. The writer also closes a file that a rewrite has replaced, since that frees its blocks.

At first the node then dropped its peer, for the answers that it had asked for and could no longer take. Those now never overdraw a budget,
up to two bodies for each id that was asked for. Without that limit a peer could repeat one for free, for as long as the disk lagged or was full.

The log was written on the event loop too, so a stalled log file or a full pipe froze the node. Unless it is a terminal, it now has [a thread of its own](../../src/node/service/log_writer.hpp).
Beyond 1 MiB of stuck lines, new ones are left out.

It costs a new round of tallies each time, on a disk that is slower than the node's line.

The event loop still reads old bodies and shops' events itself. Those reads wait if the kernel no longer has the pages in memory.

**Test.** `StalledDisk.HoldsUpNoAppendAndMakesThePoolTakeNoMoreUntilItHasCaughtUp`, and `Admission.WhileTheDiskLagsWalletsAreAnsweredAndPeersPaymentsAreLeftForLater`.
For the dropped peer, `Admission.APeerIsNotDroppedForAnswersThatComeAfterTheDiskHasBegunToLag` and `Admission.APeerCannotRepeatAnAnswerForEverWhileTheDiskLags`.
For the log, `test_a_log_that_takes_no_more_holds_up_no_wallet_and_loses_no_line`.
