# A stranger could replay a launch, and find the sender

**Found by.** The review of `3fb37f5`.

**How it showed.** A stranger heard a launch, and at once gave the payment to a suspect as a short stem. Through a bystander, the first hop launched it again. Through the real sender, nothing happened.

**Cause.** A relay ignored any stem that the same link had already carried, even one that would now end sooner.

**Fix.** A copy counts as a repeat only if it has at least as many hops left as the first. Such a copy would reach nobody before the first one does. Any other copy is handled as new. The cost is that one link can have a stem passed on once for each count of hops. [A later fix](replay-on-the-stem.md) deals with a spy that is itself on the stem.

**Test.** `Embargo.AReplayThatIsNearerItsEndIsHandledAlikeWhetherOrNotItsLinkHasCarriedTheStem`.
