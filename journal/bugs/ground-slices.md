# Payments that missed a pusher's slices got it demoted

**Found by.** Already known at `3fb37f5`.

**How it showed.** This had been suspected, and a test confirmed it. A sender tries memos until its payments fall outside one pusher's slices. That honest pusher lost its place within seconds.

**Cause.** A pusher was judged only against the median pusher, as if payments fell evenly on the slices.

**Fix.** It must also have delivered under half of what has come in its own slices, from any peer. So a withholder is demoted only once another peer has supplied what it held back.

**Test.** `Subscriptions.PaymentsThatAreGroundToMissAPushersSlicesDoNotCostItThose`.
