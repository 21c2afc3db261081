# `wallet pay` paid twice after a timeout

**Found by.** The review of `3fb37f5`.

**How it showed.** The wallet gave up on a slow node, and advised a check that found nothing. Running it again made a second payment, and the chain confirmed both.

**Cause.** The wallet kept the nonce and not the bytes, so it could only sign afresh.

**Fix.** The wallet's file holds each payment before it is sent, and another line once the command has reported it. The same command takes up a payment that was never reported.
The file gains the bytes in its `used-nonce` lines, and `reported` lines. Older files are still read.

A payment now costs about 450 bytes of the file, and three syncs. Commands on one file take turns, through `--wait` too. A user who means a second, equal payment after a failed command must run it twice.

**Test.** In tests/process/test_paying_once.py: `test_a_command_that_failed_pays_once_when_it_is_run_again`, and the same for a kill and for an hour later.
