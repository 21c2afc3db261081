# Journal

Each page has one decision: the problem, what was tried, the numbers, and the wrong guesses. [results.md](results.md) has where things stand, and [bugs/](bugs/README.md) has the bugs, by cause. [at-scale.md](at-scale.md) has the runs across machines, and [where-the-time-goes.md](where-the-time-goes.md) splits the main job's time.

The first working version is commit `03ca466`: plain Dandelion++, on which 420 real nodes kept every promise. [baseline.md](baseline.md) measures it.

## The key decisions

A gain is as its page measured it at the time. Seconds are until 99% of the nodes have a payment, and *named* is the share of senders that spies guess.

| decision | what it gained |
| --- | --- |
| [Each kind of wrong answer gets one rule](wrong-answers.md) | One table of every known loss and wrong answer, with its rule and its test. |
| [The chain tells a node everything, in one step](steps.md) | The node no longer guesses what a post means, or asks strangers for what its chain has. |
| [Many seeds of the store's model and the shops' swarm](many-seeds.md) | What a seed costs, how many ran, and the wrong answers that they found. |
| [Why each limit stands](limits.md) | A proof or a reason for each line of the limits. |
| [Only a block's time expires a payment](block-time.md) | Peers have no say in the clock, and a lookup no longer depends on it. |
| [The clients feed a node for any chain](feeder.md) | A chain's software writes four functions that read it, where it had to follow 25 rules. |
| [A fleet is drained, reloaded and kept from known spies](operating-a-fleet.md) | No wallet behind a load balancer notices a restart, and a ban list holds for every kind of link. |
| [The relay is a pure state machine](state-machine.md) | The simulator runs the node's own protocol code, 14,000 times over. Its first figure for overhead was within a point of the real one. |
| [Peers push slices, and tallies check them](tallies.md) | A home node's overhead fell from 33% to 2.6%. [Set reconciliation](reconciliation.md) was slower, at 4.3% or more. |
| [One fluff, with all state kept for each peer](one-fluff.md) | The fluff's p99 fell from 0.86 to 0.62 s. One hostile peer could no longer hide a double spend for 11.7 s. |
| [A key's stems all go the same way, outward](outward-stems.md) | Of busy public senders, 11% were named, against 22% with a random walk. |
| [A sender waits as long as its evidence warrants](stem-timers.md) | With the new fluff, the slowest payment among black holes fell from 5.3 to 2.6 s. |
| [The first hop can read the payment](readable-first-hop.md) | No directory and no cover traffic, at the price of a floor of 10% named. |
| [Own payments leave by quiet links](quiet-stems.md) | With black holes the slowest payment fell from 5 s to 1.6. Never refusing wallets named 20.2% in waves of restarts, and lost. |
| [Spies must find hidden first hops for themselves](hidden-first-hops.md) | A prototype with quiet links could be judged: 13 to 18% named in waves of restarts, and 45 to 71% if the links leak. The discovery of that time would have leaked them. |
| [Finding quiet links without showing them](quiet-discovery.md) | Two probes had found 61 of 65 such links. They now find 1 of 42, which is chance. |
| [Further attacks on quiet links](attacks-on-quiet-links.md) | Evictions show which network groups hold a quiet link. Eight short partitions name 20 to 27% of the senders, and three knock-outs name most. |
| [A table of quiet places that is blind to addresses](quiet-places.md) | Spies who count their lost links learn nothing of where senders live. They had found 89% of those network groups. |
| [A payment moves on as soon as its hops are seen to fail](further-hops.md) | Peers launch what two hops swallow, and hops answer stems. The slowest among black holes falls from 3.4 s to about 1.3. One stopwatch in place of the excuses lost. |
| [A spare stands in at once only for hops that fall silent](standing-in.md) | A power cut refuses no wallet. Restarts and partitions still do, since a stand-in there costs 1 to 6 points of privacy. |
| [A hidden reserve serves when both hops fail](reserve-hop.md) | Knock-outs no longer push a sender onto known links. Eight short partitions name 18.5%, and not 21.3%. A silent peer names no new sender. |
| [A relay passes on one copy of a stem](one-copy-of-a-stem.md) | No duplicate is forwarded. The second copy had hidden nothing. |
| [A launch is passed on at once](quicker-fluff.md) | With shorter batches, the median fell from 0.58 to 0.45 s, for 3 points of the network's overhead. |
| [Sources date what they tell](watermarks.md) | Two bytes on each push show a sender at once whether its payment may be waiting in a queue. |
| [What a quicker fluff would cost](price-of-a-tenth.md) | A tenth of a second takes twice the links and twice a home node's overhead, so nothing changed. |
| [Fewer copies among few public nodes](fewer-copies.md) | Each of eight downloads 2.2 bytes for a byte of payment, where it took 3.8, and is as quick. |
| [Signatures in lanes](signature-lanes.md) | A signature takes 7 µs with AVX-512 and 20 with AVX2, where libsodium takes 54, with the same verdicts. |
| [Wallets with no node pay through gateways](gateway.md) | A phone moves under 100 MB a month, where a node moves 330 GB. With fresh keys, about 12% are named. |
| [A light wallet believes no refusal](light-wallets.md) | An order gets one nonce, so no gateway can have it paid twice. |
| [A light wallet goes on to further gateways](further-gateways.md) | With a third of the gateways down none is lost, where 28 in 7,900 were. Spies name up to a point more. |
| [Own payments can go through Tor](send-proxy.md) | About 1% of such senders are named. |
| [A link pays for every byte](one-budget.md) | A hostile peer costs a home node 2 GB a day, where it could cost 1,000. |
| [Links leave out what the receiver can work out](compact-encoding.md) | With fewer packets too, overhead on a real wire fell from 14.5 to 6.5%. |
| [Old folders are converted once, whole or not at all](migrations.md) | Folders of both earlier releases keep every cursor, and no other code knows their formats. 137 MiB take 4 s. |
| [Large pools compare digests](digests.md) | A catch-up beside 110 strangers fell from 27 to 1.9 s. |
| [Peers are ranked by a secret hash](discovery.md) | A tenth of the nodes, poisoning discovery, won 10.3% of the links. |
| [Dead peers are dropped together](outages.md) | In a harsh outage, 37 runs of 300 broke a promise, where 62 had. |
| [Peers that date a home node's questions](one-way-delays.md) | Not kept. Beside another program's upload it cut a minute to about 11 s, but it showed a proxied sender's bursts, and kept dead links too long. |
| [The receiver decides what a full download brings](full-download.md) | A line that is five times too thin keeps its links, and its own payments are in time. |
| [Serving a slow node oldest first](falling-behind.md) | At a public node that is short of processor, the slowest payment fell from 37 to 13 s. It begins only while the node's own input waits. |
| [A node that returns under a national load](returning-node.md) | Its steps set the pace, and it read an account from the disk for each of their payments. It now takes 70,000 to 120,000 a second. |
| [A node catches up newest first](newest-first.md) | After a return in a spike on long links, nothing is late and the catch-up takes half as long. |
| [All peers push on a lossy line](lossy-links.md) | In a spike with 2% loss, p99 on real machines fell from about 5 to 2 s. |
| [A result has figures that nothing excuses](plain-figures.md) | The judge had passed a run in which 71% of the payments took over 10 s. |
| [The simulator can run TCP](simulated-tcp.md) | It shows the late payments of thin lines as real TCP does. Of 100 seeds with thin uploads 21 fail, where the ideal line failed one. |
| [A sudden surplus is held for half a second](slow-start.md) | At ten times what home lines carry, over 10,000 payments were late. Now the slowest takes 2 s. |
| [A lag that stands cuts every wallet](standing-lag.md) | On full uploads some nodes never began to refuse. The slowest payment fell from 10 to 15 s to about 7. A longer route is still not cured. |
| [A sender waits out an overload, and a node that refuses eases off](refusing-for-nothing.md) | Spies' precision in an overload fell from 21.5% to under 15. On thin uploads, 16 random runs of 200 fail, from 22. |
| [Wallets are refused by a congestion window](admission-window.md) | At ten times what the processors carry, most of what was acknowledged was late. Now none is, and stalls get nobody refused. |
| [Wallets are refused by measured lag](admission-by-lag.md) | A constant had held every network to 3,600 a second. Five nodes on three cores, offered 24,000, took 13,000 with none late. |
| [One window and one scheduler for the upload](upload-window.md) | TCP's acknowledgements replace seven rules that guessed at a full line. Of 100 seeds with thin uploads 12 fail, where 21 did. |
| [Wallets are slowed in an overload](overload.md) | At three times the peak, late payments in the worst run fell from 19,069 to none. |
| [One rule decides what a pool takes](covered.md) | No payer can fill a pool to hide a rival. It replaced 500 lines and two messages. |
| [A shop gets a yes only on fresh evidence](watching.md) | It closed six ways to make a shop ship unpaid goods. |
| [A rival also travels as evidence](evidence.md) | One node that is 2 s fast let a shop count for over 90 s beside a rival. The count now stops within 2 s. |
| [A shop ships on the makers' pledge](pledges.md) | No count of silence is safe. Signatures of all who may make the block are, and they replaced vouching and evidence. |
| [Settled entries stay in the log](settlement.md) | Nodes agree on tallies without having heard of the same blocks. |
| [What a payer can't afford is set aside](setting-aside.md) | Half an hour of trying to fill the pools refused none of 17,853 honest payments. |
| [A fee is suggested by the bids to come](fees.md) | In a spike 92% or more get into three blocks. By what waits alone, as few as 7% did. |
| [The best block is chosen on request](best-block.md) | A block of 20,000 is chosen from a million in about 0.1 s, and no node keeps its pool sorted. |
| [Deleting takes two of three clocks](three-clocks.md) | With the blocks' time, a wrong clock loses nothing. It closed five known issues. [One rule](block-time.md) has replaced it. |
| [A copy of the pool is a walk and a short log](pool-changes.md) | A maker of blocks keeps an exact copy through forks, and the node keeps nothing for it on disk. |
| [A payer has a cap of 512 KiB](spam.md) | Under funded spam, p99 was 2.1 s, against 5.9 s with 8 MiB. |
| [A snapshot says what it covers](snapshots.md) | No guess calls a paid sale `replaced`, and a restart at over 10,600 payments a second no longer does. |
| [An old view says "try again"](old-ledgers.md) | In the store's model, runs with `unfunded` from a ledger that was behind fell from 27% to none. |
| [Missed sales are fetched by id](missed-sales.md) | A shop sees what was confirmed while it was away: ten minutes' worth in 24 s. [Steps](steps.md) have replaced it. |
| [A payment's state is computed](computed-states.md) | No block or fork patches an answer, and a confirmed payment keeps its height after its expiry. |
| [The store is held to a seeded model](store-model.md) | It found most of the known wrong answers by itself, and over a dozen in their cures. A seed takes 9 ms. |
| [The store is plain append-only files](store.md) | A payment of 300 bytes writes 320, where RocksDB wrote 770 and SQLite 4,700. |
| [One record for each tracked payment](records.md) | Seven kinds of wrong answer went, and so did the limit of 1,024 followed keys. |
| [What admitting and confirming cost](admission-cost.md) | New tables and prefetching made them 2.7 times as fast. |
| [Confirmed entries go cold](cold-entries.md) | An old confirmed entry takes 12 bytes of memory, and a start skips its body. |
| [One number stands for all that has expired](leaving-the-pool.md) | Nothing is delivered twice, without a list that grows by 35 million ids a day. |
| [A node logs events only for followed keys](shop-stream.md) | A busy shop has hours of history, where logging every key gave 90 s. |
| [A key's stream is a watch of one key](watches.md) | A million keys take 73 MiB, and a failover reads only what it shows. |
| [Signatures are checked on other threads](several-cores.md) | Fetching 480,000 payments on four cores fell from 32 to 9 s. |
| [Ciphers, codecs and sends leave the deciding thread](worker-pool.md) | With 120 peers that thread takes under half the time for a payment. |
| [A public node reads its pool once for all peers](batches.md) | With 120 peers, feeds and tallies take 1.3 µs of the deciding thread for a payment, where they took 5.3. |
| [The deciding thread's last microseconds](last-microseconds.md) | A node relays 100,000 payments a second to 120 peers, and blocks bring none of them. |
| [Each link still encodes for itself](encoding-for-many-peers.md) | A body takes 0.12 µs, where it took 0.35. Encoding once would cost up to 16% more bytes. |
| [What a wallet's request costs](wallets-door.md) | A search at a gateway takes 90 µs and not 470. An own payment takes half to two thirds of the CPU. |
| [HTTP has a thread of its own](http-thread.md) | A single post costs the deciding thread two fifths less. |
| [Records are found without trees](busy-records.md) | An own payment's record fell from 10 to 3 µs. A start reads the ledger five times as fast. |
| [Long work is done in steps](pauses.md) | With a full pool, a wallet's p99 wait fell from over 5 s to 0.1 s. |
| [The core knows no chain](library.md) | [Relaying Stellar](embedding.md) took 301 lines. |

## Studies

These ask what limits `185ce3b3`, with prototypes and models.

| page | what it found |
| --- | --- |
| [The causes of wrong answers](study-wrong-answers.md) | Five causes explain most of 41. |
| [The slowest payment](study-slowest-payment.md) | It can take 1.5 s in place of 5, but public senders then lose privacy. |
| [A first hop that spies don't know](study-first-hops.md) | That gives the privacy back, if it stays unknown. Encryption does not. |
| [What limits a node's rate](study-capacity.md) | The event loop, at eight times its floor. |
| [One window for a thin line](study-thin-lines.md) | It cures six tests on real TCP, and makes three worse. |

## More on the protocol

| page | subject |
| --- | --- |
| [embargo](embargo.md) | The earlier timers, and why speed and the spies' surest guesses can't both be had |
| [stem-routes](stem-routes.md) | The earlier routes: weaving through home nodes, routes drawn for each stem, and a lasting first hop |
| [attack](attack.md) | An independent attack on the stem, and the two leaks that it found; one on the seam to the chain; and one on visits, the workers and the compact encoding |
| [attack-outbound](attack-outbound.md) | An independent attack by a peer that the node has dialled: six ways in, and what is left |
| [fluff](fluff.md) | The first fluff: slices, and why geography mattered more than timers |
| [requests](requests.md) | Whom to ask for a missing transaction, so that no stranger can censor it |
| [trusting-peers](trusting-peers.md) | False backlogs, full peers, and when a payment counts as seen |
| [conflicts](conflicts.md) | The excess spends that this rule replaced, and what no design can promise |
| [changing-the-wire](changing-the-wire.md) | Versions, feature bits and unknown messages |
| [tuning-constants](tuning-constants.md) | One header for all of them, and which follow from others |
| [special-cases](special-cases.md) | Each rule switched off in turn: the test that holds it, or why it went |
| [size](size.md) | Where the lines of src and the words of the manual are, what could be deleted, and why the rest stays |
| [budgets](budgets.md) | The earlier meters of what a stranger can make a node spend |

## More on the node

| page | subject |
| --- | --- |
| [source-probe](source-probe.md) | A peer that delays a payment's return, to see who sends it again |
| [operations](operations.md) | Metrics that show no stem, the package, and a new user's first run |
| [order-ids](order-ids.md) | Why every order needs an id, and no refusal ends a payment |
| [ledger-store](ledger-store.md) | Blocks, fates and alerts in the node |
| [one-commit](one-commit.md) | The shops' sales and events join the ledger's commit |
| [upgrades-and-resets](upgrades-and-resets.md) | Stray files, needless gaps, and a reset that keeps the events |
| [accounts-in-memory](accounts-in-memory.md) | Twenty million accounts at the cost of one, half the compaction, and when the disk levels off |
| [quick-steps](quick-steps.md) | A step in 6 µs a payment, and what the node writes, reads at a start, and spends on its readers |
| [earned-cap](earned-cap.md) | A busy payer earns a larger cap |
| [everyday-wallets](everyday-wallets.md) | Proxies, network disks, kept connections, and a request for payment |
| [engine-at-size](engine-at-size.md) | A slow start, the cost of a step, and five runs with 200 million accounts |
| [engine](engine.md) | The ledger on RocksDB: one commit for each step, and accounts that need not fit in memory |
| [reorganisations](reorganisations.md) | Undoing blocks on disk and in the pool, through a crash |
| [node-for-any-chain](node-for-any-chain.md) | What a chain tells the node, and where Larkspur's own parts went |
| [behind-a-proxy](behind-a-proxy.md) | How a node on loopback knows that a proxy has opened it to others; streams, and few descriptors |
| [probing-tor](probing-tor.md) | Probes that leave Tor's log readable, and what its replies mean |
| [real-tor](real-tor.md) | Visitors that share an exit, a restart without the proxy, and what a capture can prove |
| [links](links.md) | Many peers on one thread |
| [sharing-the-thread](sharing-the-thread.md) | Measured time for inbound links, and a node whose every slot is hostile |
| [node-cost](node-cost.md) | What real nodes cost |

## The checks

| page | subject |
| --- | --- |
| [simulator](simulator.md), [testnet](testnet.md) | The two instruments |
| [capacity-benchmark](capacity-benchmark.md) | How capacity is measured, and its figures |
| [baselines-in-the-lab](baselines-in-the-lab.md) | Running other protocols for comparison, when the node has no way to turn its stem off |
| [other-systems](other-systems.md) | Monero and gossipsub, on the same work |
| [stand-in-chain](stand-in-chain.md) | Blocks, double spends and spam that can't hide a broken relay |
| [judging-shops](judging-shops.md) | Overspenders, reorganisations, and checks of what a shop is promised |
| [pledges-in-the-lab](pledges-in-the-lab.md) | A stand-in chain with makers, the weakenings that it catches, and the time to a pledge |
| [judging-unpaid-sales](judging-unpaid-sales.md) | How the lab once tested `covered_for_ms`, and the holes that it found |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes after `a106f72f` cost in speed, availability, formats and protocol |
| [reviewed-checks](reviewed-checks.md) | Each loosened check, read by somebody who did not write it |
| [cluster](cluster.md) | The testnet across machines, and what it costs |
| [heavy-cluster](heavy-cluster.md) | 10,000 payments a second across machines, on direct links |
| [across-machines](across-machines.md) | A national load on twenty machines, with power cuts |
| [building-on-the-node](building-on-the-node.md) | The dev chain, batches, the clients and the container image |
| [demo](demo.md) | Judging a run that has no script and no end |
| [judge](judge.md), [estimators](estimators.md) | How the promises are read, and the spies |
| [report](report.md) | What `--html` records and draws, and what it costs |
| [censor](censor.md) | A stranger that tries to stop every payment, and what it still gains |
| [planted-bugs](planted-bugs.md), [fuzzing](fuzzing.md) | That the checks can fail |
| [checking-from-outside](checking-from-outside.md) | 59 runs of real nodes against the promises, and what they found |
| [outside-checks/](outside-checks/README.md) | The record of each such check |
| [checking-shops-on-fresh-seeds](checking-shops-on-fresh-seeds.md) | 10,000 seeds with cheats, and how soon honest sales count |
| [senders-on-fresh-seeds](senders-on-fresh-seeds.md) | Spies on fresh seeds of the three scenarios that once named senders, and launches on real nodes |
| [last-fresh-seeds](last-fresh-seeds.md) | The last sweeps of the simulator, and the cause of each failure |
| [searching-peer](searching-peer.md) | A hostile peer that finds attacks by itself |
| [traitors](traitors.md) | What one outbound peer can do, and the adversaries of the new fluff |
| [attack-inbound](attack-inbound.md) | What strangers at a public node did to the new fluff and stem |
| [build-time](build-time.md) | Compiling each module as one file, and how long the tests take |
| [flaky-tests](flaky-tests.md) | Why tests of real processes failed now and then |
| [linting](linting.md) | Linters and type checkers for new files |
| [late-checks](late-checks.md) | The last checks for late payments and needless refusals |

Older entries use names that have since changed: `Pace` is now `TokenBucket`, `Hearsay` is `Quarantine`, `Declined` is `RecentRejects`, `Survey` is
`GetSummary`, `Nudge` is `ResyncHint`, `Clarify` is `GetFullIds`, `Scout` is `OutboundSelector`, and `Settlement` became `Policy` and `AccountPolicy`.
The quarantine, summaries, checksums and `GetFullIds` have since been removed.
