# After its gateway restarted, a wallet gave its payments to the stand-in too

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** At 400 payments a second, the stand-in got nine of nine that were out already.

**Cause.** A gateway that has just started names too short a prefix. The checker's list was then cut, which counted as "not out".

**Fix.** At a cut list the wallet takes the lesser of the lengths that the checker and the stand-in name. Narrowing at the checker's word alone would let a spy ask for the whole id. Scaling the gateway's count up would overshoot while it catches up.

**Cost.** Two small requests when the first check fails.

**Test.** `test_a_list_that_is_cut_by_too_short…`.
