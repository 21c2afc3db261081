# Journal

One file for each decision: the problem, what was tried, the numbers, and the wrong guesses. [results.md](results.md) has where things stand.

| the protocol | |
| --- | --- |
| [one-fluff](one-fluff.md) | The fluff as it is: no state that one peer can set, and slices against young pushes |
| [one-budget](one-budget.md) | A link pays for every byte |
| [outward-stems](outward-stems.md) | The stem's route as it is: three designs, and what a restart gives away |
| [stem-timers](stem-timers.md) | What a sender may conclude from silence |
| [readable-first-hop](readable-first-hop.md) | Why the first hop is not encrypted |
| [send-proxy](send-proxy.md) | Own payments through Tor: recipients that a seed can't choose, and retries that say little |
| [embargo](embargo.md) | The earlier timers, and why speed and the spies' surest guesses can't both be had |
| [stem-routes](stem-routes.md) | The earlier routes: weaving through home nodes, routes drawn for each stem, and a lasting first hop |
| [attack](attack.md) | An independent attack on the stem, and the two leaks that it found; one on the seam to the chain; and one on visits, the workers and the compact encoding |
| [attack-outbound](attack-outbound.md) | An independent attack by a peer that the node has dialled: six ways in, and what is left |
| [fluff](fluff.md) | The first fluff: slices, and why geography mattered more than timers |
| [requests](requests.md) | Whom to ask for a missing transaction, so that no stranger can censor it |
| [trusting-peers](trusting-peers.md) | False backlogs, full peers, and when a payment counts as seen |
| [tallies](tallies.md) | Every peer a witness, at 2.4 bits a payment |
| [digests](digests.md) | A cheap catch-up between pools that hardly differ |
| [reconciliation](reconciliation.md) | Erlay's way: built, measured and removed |
| [settlement](settlement.md) | Pools that rightly differ: late blocks, cheats and spam |
| [covered](covered.md) | One admission rule, under which no rival of a covered payment stays silent |
| [watching](watching.md) | A shop gets a yes only if its node would have heard of a reason to say no |
| [setting-aside](setting-aside.md) | Pools that one moving balance can't fill |
| [conflicts](conflicts.md) | The excess spends that this rule replaced, and what no design can promise |
| [outages](outages.md) | Losing most peers at once |
| [spam](spam.md) | One payer's share, and slowing a peer without blaming it |
| [missed-sales](missed-sales.md) | Fetching what the chain confirmed while a node was away, and when to report a gap |
| [overload](overload.md) | Three times the peak, and telling that from a rush |
| [lossy-links](lossy-links.md) | A spike over TCP connections that lose packets |
| [discovery](discovery.md) | Finding peers, and keeping out of an eclipse |
| [changing-the-wire](changing-the-wire.md) | Versions, feature bits and unknown messages |
| [compact-encoding](compact-encoding.md) | Fewer bytes and packets on a real wire, and which keys a link may refer to |
| [tuning-constants](tuning-constants.md) | One header for all of them, and which follow from others |
| [special-cases](special-cases.md) | Each rule switched off in turn: the test that holds it, or why it went |
| [budgets](budgets.md) | The earlier meters of what a stranger can make a node spend |

| the node | |
| --- | --- |
| [state-machine](state-machine.md) | The boundary that lets the simulator run the code that ships |
| [store](store.md), [leaving-the-pool](leaving-the-pool.md) | The pool and the outbox on disk |
| [source-probe](source-probe.md) | A peer that delays a payment's return, to see who sends it again |
| [operations](operations.md) | Metrics that show no stem, the package, and a new user's first run |
| [ledger-store](ledger-store.md) | Blocks, fates and alerts in the node |
| [pauses](pauses.md) | No long pause for a block or an expiry |
| [shop-stream](shop-stream.md) | Whose events to log, and finding them again after a crash |
| [reorganisations](reorganisations.md) | Undoing blocks on disk and in the pool, through a crash |
| [library](library.md) | What the core knows of a chain, and one door into the pool |
| [node-for-any-chain](node-for-any-chain.md) | What a chain tells the node, and where Larkspur's own parts went |
| [embedding](embedding.md) | The installed library, and what relaying Stellar asked of it |
| [real-tor](real-tor.md) | Visitors that share an exit, a restart without the proxy, and what a capture can prove |
| [links](links.md) | Many peers on one thread |
| [sharing-the-thread](sharing-the-thread.md) | Measured time for inbound links, and a node whose every slot is hostile |
| [several-cores](several-cores.md) | Checking signatures on other threads, and what then limits a node |
| [baseline](baseline.md), [node-cost](node-cost.md) | What real nodes cost, at first and now |

| the checks | |
| --- | --- |
| [simulator](simulator.md), [testnet](testnet.md) | The two instruments |
| [baselines-in-the-lab](baselines-in-the-lab.md) | Running other protocols for comparison, when the node has no way to turn its stem off |
| [other-systems](other-systems.md) | Monero and gossipsub, on the same work |
| [stand-in-chain](stand-in-chain.md) | Blocks, double spends and spam that can't hide a broken relay |
| [judging-shops](judging-shops.md) | Overspenders, reorganisations, and checks of what a shop is promised |
| [judging-unpaid-sales](judging-unpaid-sales.md) | How the lab tests `covered_for_ms`, and the holes that it found |
| [cluster](cluster.md) | The testnet across machines, and what it costs |
| [building-on-the-node](building-on-the-node.md) | The dev chain, batches, the clients and the container image |
| [demo](demo.md) | Judging a run that has no script and no end |
| [judge](judge.md), [estimators](estimators.md) | How the promises are read, and the spies |
| [report](report.md) | What `--html` records and draws, and what it costs |
| [censor](censor.md) | A stranger that tries to stop every payment, and what it still gains |
| [planted-bugs](planted-bugs.md), [fuzzing](fuzzing.md) | That the checks can fail |
| [checking-from-outside](checking-from-outside.md) | 59 runs of real nodes against the promises, and what they found |
| [checking-shops-on-fresh-seeds](checking-shops-on-fresh-seeds.md) | 10,000 seeds with cheats, and how soon honest sales count |
| [last-fresh-seeds](last-fresh-seeds.md) | The last sweeps of the simulator, and the cause of each failure |
| [searching-peer](searching-peer.md) | A hostile peer that finds attacks by itself |
| [traitors](traitors.md) | What one outbound peer can do, and the adversaries of the new fluff |
| [attack-inbound](attack-inbound.md) | What strangers at a public node did to the new fluff and stem |
| [build-time](build-time.md) | Compiling each module as one file, and running the tests' stages side by side |
| [linting](linting.md) | Linters and type checkers for new files |
| [late-checks](late-checks.md) | The last checks for late payments and needless refusals |
| [bugs/](bugs/README.md) | Every bug found, with its cause and its test |

Older entries use names that have since changed: `Pace` is now `TokenBucket`, `Hearsay` is `Quarantine`, `Declined` is `RecentRejects`, `Survey` is
`GetSummary`, `Nudge` is `ResyncHint`, `Clarify` is `GetFullIds`, `Scout` is `OutboundSelector`, and `Settlement` became `Policy` and `AccountPolicy`.
The quarantine, summaries, checksums and `GetFullIds` have since been removed.
