# `wallet watch` ended when its node lost its folder

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** On `lark` the wiped node made a new token, and the command ended with `unauthorized`.

**Cause.** It read the token once.

**Fix.** It reads the file for each request, unless that is a pipe.

**Cost.** None.

**Test.** `test_a_watch_goes_on_at_a_node…`.
