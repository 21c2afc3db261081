# `/v1/pool` left out entries in silence

**Found by.** A reading of the documents and the journal at `a106f72f`.

**How it showed.** After millions of unfunded payments, the list lacked some of that cheat's spends which it had never shown.

**Cause.** The table of dropped ids is bounded. Beyond that it says "maybe", and the list took that for "shown before".

**Fix.** No bounded pool can tell the two apart: [the proof](left-open-in-the-store.md). Listing them would break the third promise. So the list now says what it passes, and `/v1/pool/changes` has those payments.

**Cost.** None.

**Test.** `test_a_dropped_payment_spreads_again…`. `AfterAVastFlood…` still shows the limit.
