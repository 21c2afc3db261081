# A home sender's payments are late in a spike that its line can't carry

This is open. It breaks R5 and R6. No cure was tried.

**Found by.** The last outside check, in soak `thin_peak` 14001. It is find 2 of [the sixth check](../outside-checks/sixth.md).

**How it showed.** A home node had 4 Mbit/s down and 1 Mbit/s up, in a spike of 2,950 payments a second. That download can't carry the spike, so nothing is due at that node in time.
But the payments that it acknowledges are still due at the others. In the last run 1,707 such deliveries took over 10 s, and 25 took just over 30 s.

**What is known.** Its wallets sent a tenth of the spike, which fills about 0.7 of its upload. The late payments took 6 to 9 s to reach any pool.
It showed in every run of that seed. With five nodes it showed too, and only that node's payments were late.

**What is not known.** The cause was not traced. It is like the known issue of a wallet that nearly fills its upload, where payments must be sent again.
A node with a full download may see its own payments come back too late, and so send them again. That is a guess.

The cores were nearly full, and 145 deliveries from other senders were late too. A control with a wider upload was short of CPU, and proves nothing.
The simulator did not show it, with the same line and share and no chain. Its slowest payment took under 2 s in two runs.

**Test.** `test_a_home_sender_whose_line_is_too_thin…` runs that plan, and is expected to fail. The test itself has not been run.
It counts any late payment, so it needs a quiet machine.
