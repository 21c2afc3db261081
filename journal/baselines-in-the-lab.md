# The baselines live in the lab

**Problem.** The lab compares our protocol with textbook Dandelion++ and with plain diffusion. Both were branches in `src/relay`,
chosen by keys of the node's configuration. So `design = "diffusion"` in an operator's file turned the stem off, without a warning.
Every reader of the stem's code also had to step around two protocols that nobody should run.

**Decision.** The relay has one seam, `Settings::variant`, which no key of the released node sets. It holds a factory for a subclass of
`StemRoutes`, and three options of the fluff: offers in place of slices, full ids, and a timer for each outbound peer.
`lab/baselines` has the subclass and the keys. The estimators read the design from the same settings as the relays do.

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
| A fluff interface as well | The three options cost one condition each |
| A build flag | The simulator and the released node would be compiled from different code |

**Check.** The simulator's result, without `cost`, was identical before and after in 22 runs of 60 to 150 nodes. Eighteen of them were
`hostile.toml` and `churn.toml` with 4 s epochs, under `textbook`, `diffusion` and seven single keys such as `pinned_routes=true`.
