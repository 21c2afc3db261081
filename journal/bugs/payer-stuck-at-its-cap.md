# A payer at its cap could not send the payment that would free it

**Found by.** An outside check at `a106f72f`.

**How it showed.** Later nonces filled a payer's 512 KiB before nonce 0 came. That got `queue-full` at every try, and none of 2,000 payments was confirmed. A bump and a cancellation at the cap were refused too.

**Cause.** A wallet's payment had to fit the cap together with all of its payer's others, even those that wait for it. Peers would have taken it.

**Fix.** A payment that fills the first gap in the nonces, or replaces one before that gap, need only fit together with the lower nonces. The balance must still pay for all.

**Cost.** The highest nonces may then be over the cap, and reach a new node only after a block.

**Test.** `Replacement.APayerAtItsCapCanFillItsFirstGapAndBumpButAddsNothingOnTop`.
