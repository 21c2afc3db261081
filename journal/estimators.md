# Estimators: spies worth beating

A privacy figure is only as good as the attack behind it. First-spy alone says that nearly every stem design gives 10%, the spies'
share of first hops. Stronger estimators barely move that average, but they find the payments and the senders that are exposed.

They get `Sightings` (shuffled, with meaningless payer numbers) and `Knowledge` (the graph with its latencies, which nodes are spies,
the protocol's settings, and the *share* of black holes). Only `assessment.cpp` and `scoring.cpp` see the truth.

| estimator | what it does |
| --- | --- |
| `first-spy` | The paper's: blames the first honest node to show the payment to a spy. |
| `first-stem` | The first to show its stem; otherwise the first to announce it, less latency. |
| `timing` | Finds where the fluff started, from the order and times of up to 32 reports and the graph within two links of each. Its weights are fitted to fluffs that the attacker rehearses on the same graph with the same settings. |
| `bayes` | Walks back from the first stem sighting, or from the likely launchers, along every route that the rules allow. |
| `embargo` | The same, but each route must explain the silence between the stem and the fluff, and who then launched it. |
| `key-link` | Multiplies that evidence over a key's payments, counting one pinned route about once. |
| `rivals` | Lets keys compete for nodes, by belief propagation, and takes each key's likeliest. |
| `matching` | Gives no node two keys and blames the leftovers on a scapegoat, which is what the papers' precision rewards. |
| `companions-…` | The last three again, after each payment has learnt its route from others that surfaced at the same place ([attack.md](attack.md)). |
| `…-home`, `…-public` | Blame only one kind of node. The promise is made for each kind, so an attacker may care for one alone. |

## Measured

Seed 1, one payment from each honest node, with the timers and routes as they stood when the simulator was first run. "Woven" is
what became the default design, and "quick-textbook" is [the baseline](baseline.md). The first row has 14,000 nodes. The rest have 3,500, so about 450 public senders and ±2 points on their figure.

| scenario and design | first-spy | timing | bayes | embargo | best | best, public senders | best precision | surest 5%: first-spy / best |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| spies, woven (full size) | 9.9% | 0.0% | 10.5% | 10.6% | 10.7% | 14.4% | 10.2% | 43% / 87% |
| black-holes, woven | 10.4% | 0.0% | 11.0% | 11.0% | 11.5% | 17.4% | 10.4% | 50% / 92% |
| dropping-spies, woven | 11.7% | 2.1% | | 11.8% | 12.4% | 19.8% | 12.1% | 50% / 100% |
| spies, textbook | 10.3% | 0.7% | 10.4% | 10.5% | 10.5% | 11.8% | 9.9% | 100% / 100% |
| spies, diffusion | 40.1% | 55.4% | 55.4% | 55.4% | 61.0% | 56.2% | 59.3% | 100% / 100% |
| black-holes, fixed 4 s embargo, woven's fluff | 19.3% | 21.8% | 23.7% | 28.7% | 28.8% | 28.9% | 27.8% | 100% / 100% |
| the same with quick-textbook's fluff | 15.3% | 22.1% | | 24.1% | 24.8% | 24.2% | 24.8% | 100% / 100% |
| the same with textbook's fluff | 13.4% | 6.0% | | 15.4% | 15.6% | 14.6% | 15.0% | 100% / 100% |

- paper.toml over seeds 1 to 10: first-spy has recall 0.101 and precision 0.062; the authors' simulator gives 0.099 and 0.056.
- repeat-senders.toml with 1,400 nodes at 10 tx/s: against quick-textbook, first-spy unmasks 34% of repeat senders and `key-link` 74%.
  Against woven's lasting first hop the best is 13%.
- All of them together take 3 to 7 CPU seconds on 3,500 nodes, much of it rehearsing.

## What they found

- **Early relay timers give the origin away, even to spies that only listen.** If a stem is seen and no node behind it has fired
  within a second, no relay stands behind it. That takes woven's surest 5% from 43% (`bayes`) to 84% (`embargo`).
- **Public senders are easier than the average says.** Of a diffuser's 55 or so inbound peers only 8 are public, so an attacker who
  wants only public senders names one time in eight the sender of a stem that ended at its first hop.
- **Echoes show.** In dropping-spies the fluff was first heard from the origin for 2.1% of payments, and for 0.0% without echoes.

## What did not help

- Rehearsing fluffs with every timer along the stem firing, and not one launch: at most 0.5 points on `timing`'s hit rate in any
  row. It was taken out again. So was a smaller learning rate (0.1 for 0.25), which changed nothing.
- A fixed embargo behind the textbook's slow fluff reaches only 15.6%. Probably the first hop, which fires a few tens of
  milliseconds after the origin, is heard seconds before it.
- `bayes` at first held an origin's own launch to be impossible under woven, and lost to first-spy on dropping-spies (11.0% for the
  `embargo` variant against 11.7%). Nothing has zero weight now.

Learning pins from many stems came later, in [attack.md](attack.md). Not tried: learning which nodes are diffusers, and spies that send probes of their own.
