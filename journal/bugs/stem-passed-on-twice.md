# A relay passed a stem on up to seven times

**Found by.** A reading of the limits at `a106f72f`. No node may forward a duplicate.

**How it showed.** A stranger replayed a stem with ever fewer hops left, and each copy crossed the relay's next link. A replay by the next hop itself went out by another link.

**Cause.** That was by design. Somebody who has heard a launch could otherwise replay it with one hop left, and tell the stem's relays by their silence.

**Fix.** A relay passes a stem on once while it holds it. Each arrival keeps its own timer, so a copy with fewer hops left is launched as soon as before.

The old rule guarded little. With quiet links a stem has one relay, which the launch reaches in one crossing. A replay needs two.
And a replay through the sender still fares as one through a bystander, since a sender's own copy is not counted.

**Cost.** On a longer stem, whoever hears the launch may find an earlier relay, until the fluff gets there. [A spy on the stem](replay-on-the-stem.md) always could.
That can't be hidden too: a relay that forwards once answers a replay otherwise than a bystander, which forwards it for the first time.

**Test.** `Embargo.AStemThatComesAgainWithFewerHops…`. Two tests that demanded the second copy now forbid it.
