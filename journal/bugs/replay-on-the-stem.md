# A spy on a stem could trace it back to its sender

**Found by.** Already known at `3fb37f5`.

**How it showed.** A spy that held a stem replayed it through each suspect. Through a bystander, it came round again. Through a node that had passed it on before, it did not.
That also found one public sender in eight: those that would relay their own key by their first hop. Simulated spies that were told these results named 20.3% of public senders in place of 18.1%.

**Cause.** The next node ignored a second copy by the same link, even if the first had been the sender's own.

**Fix.** The limit now lies with the node that sends. A relay passes two copies to its next hop, whichever links they came by, and a sender's own copy is not counted where it starts.
So a replay through the sender fares exactly as one through a bystander. A stem that is replayed on a hundred links is now passed on twice, and not a hundred times.

A spy on the stem can still count copies, and so find the *relays* before it. Any limit on repeats shows that, and with no limit one link could flood a route for free. `KnownIssue.AReplayedStemDoesNotShowWhetherARelayHeldIt` shows it.
So the simulator's spies now have this attack. With `traces = true` they are told every relay that a stem came by, and the estimators use that.

The second copy [has since gone](../one-copy-of-a-stem.md).

**Test.** `Embargo.ASpyOnTheStemCannotTellTheSenderFromABystanderByReplayingItThroughThem`, `Embargo.AStemIsPassedOnOnce…` and `Teeth.SpiesThatTraceAStemBackNameMorePublicSenders`.
