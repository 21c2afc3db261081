# On a thin line the clients' `incoming` showed nothing

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** None of 150 payments came in 40 s at 128 kbit/s.

**Cause.** The first page had 3 s, and was asked for again unchanged.

**Fix.** It has a long poll's time.

**Cost.** A gateway that hangs at just that request is left a minute later.

**Test.** `test_a_watchers_first_page_may_be_slow…`.
