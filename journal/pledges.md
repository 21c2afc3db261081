# A shop ships on the makers' pledge

## The problem

A shop shipped when `covered_for_ms` reached 10,000: ten seconds in which its node had heard no rival, and most of its peers had vouched that they had heard none either.
A customer waited 12.0 s for that at the median (scenarios/watching.toml). And the answer was wrong in six known ways, [W1 to W6](wrong-answers.md).

No count can be mended. Take two runs. In one, the shop's side is the whole network. In the other, a silent node hides a far side, which holds a rival and makes the blocks.
The shop gets the same bytes in both, so any rule that ships in the first ships unpaid in the second. Even a perfect count loses. On three real nodes a customer waited for 10,000, and sent an ordinary cancellation, which `/v1/pool/best` then chose.

## The options

The bytes and waits in this table are estimates, made before anything was built.

| | makers' pledges | ask 20 random public nodes | check blocks against the pool | mend the count |
| --- | --- | --- | --- | --- |
| What a yes means | It will be confirmed | Those nodes held no rival | Earlier payments got through | Pools in reach held no rival |
| An absent or lying party causes | Silence, unless a maker lies | A yes | A yes, if it holds back one payer | A yes |
| The cancellation | loses | wins | wins | wins |
| Wait | 1.1 s | 1.5 s | 12 s | 12 s |
| Bytes at a shop | 5.4 to 6.7% for each maker | 20 kB a sale | none | as before |
| Leaks | That a node has a shop | The sale: 88% of samples have a spy | nothing | nothing |

Only a signature of those who decide parts the two runs. A majority of them is not enough, since the cheat gives the rival to one that has not signed. So a payment is *pledged* when all have.
The price is that one absent maker stops early shipping, and that a chain with unknown makers has none. It never had a safe one.

## What changed in the building

**A busy payer.** The first design signed a nonce only once all makers had signed the one before. That is one payment a second for each payer. It can't simply be dropped: two makers may each find a sale funded beside different earlier spends, and the chain may then confirm the dear one of each.

| option | result |
| --- | --- |
| Count a payer's unpledged spends once for each maker | Unsound. One maker may already have confirmed a dear spend that the other takes for a cheap one. |
| Two rounds: first say what is marked, then pledge | Sound. But a busy payer's payments are named twice and wait for a second flood. By our estimate that is 30% more bytes at a shop. |
| The shop checks the run in its own pool | Sound, but the answer would rest on the pool and the ledger again. |
| **A signature may name the one that it follows** | One round for a run of any length, and 3 bytes more for each follower. |

Followers bring a new attack. A cheat races its first nonce, and has a maker sign thousands behind the loser, which hold the maker's room until they expire. Such a signature can never count, so the maker takes that room back, and records that on disk.

**Marks.** At 10,000 payments a second, marks that last until a final block passes their expiry would be up to 36 million, or 23 GB of memory.

| option | result |
| --- | --- |
| Beyond 262,144, forget those whose nonce a final block has spent | Built first. A snapshot may lower `final`, and the maker could then sign a rival. |
| The same, and take a new key at such a snapshot | Its old pledges would be void, though it had kept its disk. |
| Rows in the ledger's engine | That has one copy, and is given up after damage. A fork must also list the marks that it opens again, which a lookup by nonce does not. |
| Keep only the ids, and take the payments from the pool | A fifth of the disk, but the pool has one copy. |
| **Shelves: files of 16,384 settled marks, twice, which only such a snapshot reads** | The ledger stands in for them meanwhile. They cost 22 GB of disk at that load, and a start reads none. |

A maker notes on disk that a shelf is in doubt, since `final` may pass it again on another branch before it has been read. A ledger that damage has emptied casts no doubt, or each repair would read them all.

**An old disk.** An idle maker signs an empty sheet each second, and saves each number first. So peers hold a number that any backup lacks. We considered noting the files' inodes instead. That would take a moved folder for an old one, and miss a snapshot of the file system.
A maker that notices takes a new key, so that the chain's rule for newcomers covers it, and no new rule is needed. One that reaches no peer still drafts after 5 s. Otherwise whoever cut it off could make its pledges expire.

**The flood.** Sheet numbers can be foreseen, so asking the first peer that offers one would let any stranger hold every sheet up. A request therefore keeps others waiting only if that peer has been prompt.
At first three peers offered each sheet to a shop at home, which then asked for it. Those small packets and their acknowledgements cost more than we had guessed. Now its nearest peer pushes them.

| a shop's bytes beyond its neighbour's, on till.toml with seed 401 | messages | with packet headers | median wait |
| --- | --- | --- | --- |
| Three offer, and it asks | 23.1% | 30.0% | 0.49 s |
| **One pushes** | 21.3% | 21.9% | 0.47 s |
| Estimated: a sheet every 300 ms, and two offer | 21% | 24% | 0.1 s more |
| Estimated: one pushes, and names by its place what another maker's sheet has named | 9% | 12% | the same |

The last needs an index of all recent ids at every public node. It is the next step for more makers, or smaller payments. Shorter ids are not: a cheat needs 2⁴⁸ hashes for two payments that share 96 bits.

No size would fit a line that payments nearly fill, and a node that returns has 30 s of sheets to fetch. So a shop at home takes none while its line is full. With that, 12 seeds of the thin download's test had no late payment, where about every other one had.

## How the rules were checked

A first search, of the first design, gave the cheat the whole network and the choice of each block's maker. It found no wrong yes in 14.8 million states of ten worlds, and one for each of eleven weakenings. It did not check that pledges arrive.

[The search among the tests](../tests/watch/pledge_rules_test.cpp) has the rules as they were built. It finds none in 573,000 states of seven worlds with two makers, and one for each of thirteen weakenings.
We also expected that a follower must name its leader's signature, and not just its id. The search found no world that needs that. The code keeps it, since the proof is simpler so.

## What was measured

| where | payments a second | pledged | median wait, by seed | 99th percentile |
| --- | --- | --- | --- | --- |
| 16 real nodes, 3 makers, the world's latencies, a busy machine | 400 | 100% | 0.82, 0.60, 0.83 s | 1.17, 0.96, 1.36 s |
| 64 simulated nodes | 10,000 | 100% | 0.79, 0.55, 0.82 s | 1.15, 0.91, 1.12 s |

Before sheets were pushed, in one real run at 400 a second, a shop's node moved 23% more bytes through its sockets, or 28% with the packets' headers. A home node with no shop moved the same as before.
We have no valid figure for real nodes at 10,000 a second: three shared cores did not carry that load even without makers.

[The recorder](../tests/process/pledge_soak.py) ran seeds 11 to 19 for two minutes each. It saw 10,734 of 19,641 sales pledged, and none unpaid, so it needed no excuse. Its blocks come every second, and often before the last signature.
The runs had 68 power cuts, 21 of them of every maker at once, and 64 jumps of clocks by up to 400 days. There were also 68 restored or wiped disks, 232 dropped blocks, and 704 cancellations after a pledge.

Its test in CI waited up to 50 s for a last pledge in 5 runs of 25. We suspected the pushed sheets. But it tried a sale every 2 s, in step with the blocks. With random pauses, none of 20 runs waited.

**Marks at size.** A scratch program gave `Marks` 10,000 payments a second for 65 minutes, each expiring in an hour, with blocks final after 10 s. Of 39 million, at most 272,144 were in memory, in 192 MiB, and there were at most 2,188 shelves. Each took 4 µs. It had no disk, and no recall at that size was run.

**The old shop.** [The example of `96436352`](../tests/process/test_old_shop.py) runs unchanged. With a maker it ships before the block, and a cancellation then loses. With none it ships only on a block.
