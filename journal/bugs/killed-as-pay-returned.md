# A program that died as `pay` returned paid twice

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** After a kill or a disk error at the call's last sync, the same call paid again.

**Cause.** The book said "finished" before the caller knew.

**Fix.** An order may have its caller's id, which is paid once whatever the book says of the telling. Without an id, an error at the last save is raised only if the next call would still find the order unfinished. The command line's exit status follows the same rule.

Nothing but an id cures the kill. Take the last write before the return. A program that dies just after it leaves the same disk as one that went on. The first one's retry and the second one's new order are the same call, and need opposite answers.
Writing the note after the return, at the next call or at exit, only swaps the harm: a real second order is taken for the first, and is reported though never paid. Dropping the last sync narrows the moment and keeps it.
Refusing every equal order until the first has expired fails for a later retry. So the test passes an id when it kills. Without one, the check's case still pays twice at a kill in the last sync.

**Cost.** Each id stays in the book.

**Test.** `test_a_kill_at_any_sync…` and `test_a_disk_error_is_raised_only…`.

A second reader named two cures that would change the call, and that nobody has tried: refusing an equal order for good unless it has `again`, or a further call that acknowledges the result. So it stays among the known issues.
