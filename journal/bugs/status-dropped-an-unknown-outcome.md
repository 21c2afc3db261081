# `wallet status` said only `expired` of a payment that was made

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** After an incomplete snapshot the node answered `expired` with `"outcome": "unknown"`. The command, and the clients' `state`, left out the second part.

**Cause.** They were not changed when that member came.

**Fix.** The command warns of it, and `state` gives `unknown`.

**Cost.** None.

**Test.** `test_the_status_of_an_expired_payment…`.
