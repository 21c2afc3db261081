# A node's own API took back the `202` of its gateway

**Found by.** An outside check at `54622ff0`.

**How it showed.** A fork dropped a guest's funds while its payment was in the stem. A repeat at the own API got the final `unfunded`, and the payment then got out.

**Cause.** Each API repeated only its own acknowledgements. Only the gateway must, so that it gives away no own payment.

**Fix.** The own API repeats both.

**Cost.** None.

**Test.** Two lines of `GuestsOnDisk` held the old rule, and now hold the new.
