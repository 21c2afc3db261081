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

**Marks.** At 10,000 payments a second, marks that last until a final block passes their expiry would be up to 36 million. So beyond 262,144 a maker forgets those whose nonce a final block has spent. No rival of those can be confirmed.

**An old disk.** An idle maker signs an empty sheet each second, and saves each number first. So peers hold a number that any backup lacks. We considered noting the files' inodes instead. That would take a moved folder for an old one, and miss a snapshot of the file system.
A maker that notices takes a new key, so that the chain's rule for newcomers covers it, and no new rule is needed. One that reaches no peer still drafts after 5 s. Otherwise whoever cut it off could make its pledges expire.

**The flood.** Sheet numbers can be foreseen, so asking the first peer that offers one would let any stranger hold every sheet up. A request therefore keeps others waiting only if that peer has been prompt.
With offers from all eight peers, a shop would move about 4% more, so only three offer at once.

## How the rules were checked

A first search, of the first design, gave the cheat the whole network and the choice of each block's maker. It found no wrong yes in 14.8 million states of ten worlds, and one for each of eleven weakenings. It did not check that pledges arrive.

[The search among the tests](../tests/watch/pledge_rules_test.cpp) has the rules as they were built. It finds none in 573,000 states of seven worlds with two makers, and one for each of thirteen weakenings.
We also expected that a follower must name its leader's signature, and not just its id. The search found no world that needs that. The code keeps it, since the proof is simpler so.

## What was measured

| where | payments a second | pledged | median wait, by seed | 99th percentile |
| --- | --- | --- | --- | --- |
| 16 real nodes, 3 makers, the world's latencies, a busy machine | 400 | 100% | 0.82, 0.60, 0.83 s | 1.17, 0.96, 1.36 s |
| 64 simulated nodes | 10,000 | 100% | 0.79, 0.55, 0.82 s | 1.15, 0.91, 1.12 s |

In one real run at 400 a second, a shop's node moved 23% more bytes through its sockets, or 28% with the packets' headers. A home node with no shop moved the same as before.
We have no valid figure for real nodes at 10,000 a second: three shared cores did not carry that load even without makers.

[The recorder](../tests/process/pledge_recorder.py) saw 2,867 sales pledged in four runs with faults, and none unpaid. In them 47 blocks were dropped, and 153 cancellations came after a pledge.
