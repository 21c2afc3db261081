# An unfunded payment was acknowledged just after a fork

**Found by.** A tester of the store, on real nodes.

**How it showed.** A block confirmed an own payment that was still in its stem, and a fork dropped that block at once. For about a second, the node took a second payment that the balance could not cover. No peer took it.

**Cause.** The block ended the first payment's charge against the balance. Only a shelved payment was charged again after a fork, and this one had not been shelved.

**Fix.** After each block or fork, any own payment that is on its way and is not rejected is charged. That costs a lookup in the pool for each that is not charged yet.

**Test.** `Settlement.AStemIsChargedAgainAsSoonAs…`.
