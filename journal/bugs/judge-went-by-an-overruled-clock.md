# The judge held a shop's gap against a clock that its node did not go by

**Found by.** `swarm --shops`, in seed 62004558.

**How it showed.** Ten shops reported a gap at 55 s, while their peers had held the payment since 28 s.

**Cause.** A cheat had dated it so that it became valid at 62 s. Public nodes with clocks from 31 to 205 s fast took it sooner, and the stand-in chain confirmed it from their pools.
The shops' clocks were over a minute fast too, so their nodes went by chain time. They turned the payment away, as promise 3 demands, and fetched it at 63 s.
The judge excuses "a gap, if the shop's clock called the payment too far ahead", but read the wall clock.

**Fix.** If blocks carry their time, the judge takes a shop's node that is over a minute fast to go by that. It did so for covers already.

We first had a node that is [in doubt of the time](time-that-nothing-bore-out.md) take nothing over 70 minutes ahead of its newest block. That is no cure, since a clock that is under a minute fast stays in charge.
It also had a slow clock turn good payments away, in 7 of 8,000 seeds of the store's model.

**Cost.** None.

**Test.** `test_a_shop_gets_no_gap_for_a_held_payment…` runs that seed.
