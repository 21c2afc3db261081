# A payment that a block listed first left with no stem

**Found by.** Already known at `3fb37f5`.

**How it showed.** A wallet gave a payment to a block maker, and then to its node. The node put it straight into its pool. Every node asks for what a block lists, so a spy could see who had it first.

**Cause.** Relays declined the stem of a confirmed payment.

**Fix.** Relays pass such a stem on and launch it, if they lack the payment. The sender sends one stem, and keeps the payment out of its pool for 1.5 s. If it is not back by then, the sender keeps it and hands it to the same hop, as before.

It tries no second hop, and does not launch the payment. A wallet may repeat one that the network has long held. Hops ignore that stem, so further attempts would only show the sender to more peers.

The cost is up to 1.5 s for such a payment, at its own node and behind a black hole. A sender whose stem is swallowed is still the first to hold it.

**Test.** `SendersDeadline.APaymentThatABlockListedFirstLeavesByAStem`, and the three that follow it.
