# The baselines live in the lab

**Problem.** The lab compares our protocol with textbook Dandelion++ and with plain diffusion. Both were branches in `src/relay`,
chosen by keys of the node's configuration. So `design = "diffusion"` in an operator's file turned the stem off, without a warning.
Every reader of the stem's code also had to step around two protocols that nobody should run.

**Decision.** The relay has one seam, `Settings::variant`, which no key of the released node sets. It holds two makers of parts, one for the stem and one
for the fluff. `lab/baselines` has the keys, and subclasses of six parts: `StemRoutes`, `Embargo`, `OwnPayments`, `Feed`, `Subscriptions` and `TallyChecker`.
The released program has none of their code. The estimators read the design from the same settings as the relays do.

At first only `StemRoutes` was a subclass, and the rest were options that "cost one condition each". Those grew to 18 conditions in five files, 11 of them
in the stem, where a wrong one gives a sender away. Now 19 more methods are virtual. They run for a stem, a launch, a subscription or a round of tallies, and none for a
payment that the node only hears of and passes on. A held stem no longer allocates the list of its ways out, which only the baselines needed.
The price is that those parts' members are protected and not private.

`larkspur-baseline` is the node's command line with the lab's reader for `[protocol]`. A testnet runs the released `larkspur` whenever
that accepts the scenario's keys, so ordinary runs still test the program that ships. In the static build `larkspur-shimmed` runs the
baselines, and a cluster needs no further file.

**Extreme values.** An `origin_embargo` of 0 also turns the stem off. The node now refuses an embargo under half its default, and a
`fluff_chance` or `home_stem_interval` over twice its default. An exponential delay has no shortest draw, so embargoes are compared by
the wait that nine draws in ten reach. The factor of two is a judgement, and was not measured. One test tries every key at values from
0 to 100,000, and checks that own and relayed payments still leave as stems and stay out of the pool.

| considered | why not |
| --- | --- |
| No stem keys at all in the released node | Scenario files promise that `[protocol]` holds the node's own settings, and tests lengthen the embargo |
| A separate interface for routes, with two implementations | The lab would need its own copy of epochs and of the list of first hops |
| One object of hooks, which the parts call | The shipped hooks would do nothing, and a reader would still have to step around each |
| A build flag | The simulator and the released node would be compiled from different code |

**Check.** The simulator's result, without `cost`, was identical before and after in 22 runs of 60 to 150 nodes. Eighteen of them were
`hostile.toml` and `churn.toml` with 4 s epochs, under `textbook`, `diffusion` and seven single keys such as `pinned_routes=true`.

When the conditions became subclasses, it was identical in 105 runs. Of those, 42 were `hostile.toml`, `black-holes.toml` and four seeds of the swarm, each under `textbook`, `diffusion`,
`no-stem`, `routes=walk`, `fluff_chance=0.2`, `embargo=2` and `diffusion=0.1`. Simulating 700 nodes took 6.7 to 6.8 s of a core before, and 6.7 to 7.4 s after, with both on the same core of a busy machine.
