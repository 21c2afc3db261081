# A rival also travels as evidence

## The problem

A rival travelled only as a pool entry, and every rule of admission has an edge. One node between two parts of a network need only be 2 s fast, or 10 s slow, to turn away a rival that most nodes hold.
The shop behind it then shipped unpaid. [The study](study-wrong-answers.md) measured that, and showed that moving an edge only moves it. [Vouching](bugs/rivals-that-stop-at-the-peers.md) does not help, since that node's doubt is one peer's word.

The node may not forward what its clock calls invalid. [An earlier trial](bugs/slow-node-hides-a-rival.md) forwarded a proof in its place. It failed on decoys that cost nothing, and on pushing each proof over every link.

## The decision

A node that holds an open entry and knows a rival to it offers *evidence* to every peer. Only a peer with an open entry of that payer and nonce asks for it. Evidence ends a cover, and enters no pool.
dispute_log.hpp has the rules, and the protocol the bytes.

This is how long the shop's count goes on after most nodes hold the rival, on a line of five nodes in memory. The middle one has the wrong clock.

| the node between | the rival | before | now |
| --- | --- | --- | --- |
| right | +70 min, at second 0 | 0.4 s | 0.4 s |
| 5 s slow | the same | 5.3 s | 0.5 s |
| 10 s slow | the same | 10.3 s | 0.5 s |
| 60 s slow | the same | 60.3 s | 0.5 s |
| 10 min slow | the same | over 90 s | 1.1 s |
| 30 s slow | +75 min, at second 0 | not measured | 0.5 s |
| right | +1 min, at second 48 | 0.4 s | 0.4 s |
| 2 s fast | the same | over 90 s | 0.5 s |
| 2 s fast | +1 min, at second 58 | not measured | 0.5 s |

On seven real nodes the count had reached 31 s with the node 30 s slow, and 38 s with it 2 s fast. It now reaches 1.4 to 3.4 s, and the sale comes 3 s before its rival.

## Why the proof is sound

*B* is Ed25519's base point, of prime order *L*. A signature of the bytes *M* under the key *A* is a point *R* and a number *s*, with *sB* = *R* + *hA* and *h* = SHA-512(*R*, *A*, *M*).
Let *S* = 8(*R* + *hA*) and *x* = 8*s*, so that *S* = *xB*. The evidence is *M*, *R*, and an Ed25519 signature of a fixed label and *h* under the public key *S*.
The arguments treat SHA-512 as a random oracle, as Ed25519's own does. No cryptographer has reviewed them.

1. **Every valid rival has evidence.** libsodium accepts a signature only if *sB* = *R* + *hA* exactly, so *S* = *xB*. It also accepts keys that have a part of order 2, 4 or 8, but refuses to multiply them.
   A cheat could have used such a key to make rivals that had no evidence. So the checker first doubles *A* and *R* three times, by addition, which takes any point.
   Only *s* = 0 or *h* = 0 would fail. Either needs a preimage of SHA-512, unless *A* has small order, and libsodium refuses such keys.
2. **Evidence shows nothing of *s*.** Anybody can work out *S* from *M* and *R*. A Schnorr signature can be simulated from *S* alone, so it adds nothing. Finding *s* is then the discrete logarithm of *S*.
   The signature's nonce is a hash of *x* and *h*, under a label of its own. It is secret while *s* is, and two statements never share one.
   So nobody can rebuild the rival, and no chain could confirm what is sent.
3. **Nobody can frame an honest payer.** Take a forger who has seen any number of signatures and proofs, and makes evidence for a pair (*M*, *R*) that the payer never made.
   Run him twice with different challenges, as in the usual proof for Schnorr signatures. That gives *x*, and *s* = *x*/8 modulo *L* then satisfies 8*sB* = 8(*R* + *hA*).
   That is a new signature under the cofactored check of RFC 8032, which is strongly unforgeable. Adding a point of small order to *R*, or encoding it otherwise, changes *h*, so it is such a new pair too.
4. **A payment is not its own rival.** libsodium takes only *s* < *L*, so *M* and *R* settle *s*, and with it the id. The checker refuses evidence with the *M* and *R* of the entry that it holds.
   Any other pair is another transaction. That includes the same *M* signed with another *R*.
5. **The inner signature is of no use elsewhere.** Its message begins with a label, and so is no transaction. Its key *S* can't be chosen, since *h* depends on *R*.

The factor of 8 lets a payer prove a signature of his own that libsodium would refuse. That harms only him, and he could as well sign a real rival.

Making a proof takes 29 µs, and checking one 190 µs, where a signature takes 42 µs. Evidence is 32 bytes longer than its transaction.
A test holds the bytes to a second implementation in plain integers, and the `evidence` fuzz target checks that only true evidence is accepted.

## Options

These were weighed on paper, unless a figure is given.

| option | why not |
| --- | --- |
| Forward the rival, and call that no forwarding | The third promise would be weaker. |
| Take evidence only up to 75 minutes ahead, and keep the first piece | That is an edge again. A decoy that counts at the node between, and not at the shop, takes the one place. |
| **No limit ahead, and a piece that lasts longer replaces the last** | Chosen. The order needs no clock. A rival that is dated far ahead will be valid one day, so it is a true rival. |
| No limit behind either | A wallet must use a nonce again when its payment has expired. Anybody who kept the old one could stop the new one's cover. |
| Pass on every longer piece at once | A cheat could send 70 for each entry. With `kEvidenceLead`, 13 go on at once. |
| Send both spends, as a proof that stands by itself | Twice the bytes and checks. The asker has one of them already. |
| Name an offer by the entry's id | It is 32 bytes shorter, but the two ends may hold different spends of the nonce. |
| Use doubts as the offers | They come only from outbound peers, and the node between needs those of inbound ones. |
| Stop watching while evidence is queued | A cheat with a few thousand entries could then stop every shop's count. |

## What it costs

No byte is sent while nobody cheats, since the first page of offers needs no asking. An ordinary double spend costs each link an offer of 44 bytes each way. Both spends come as payments, so no evidence is fetched.
This is a home node's overhead in the simulator, with seed 31. It is below 0 where the compact encoding saves more than all else costs.

| scenario | nodes | `185ce3b3` | now | on the wire, before and now |
| --- | --- | --- | --- | --- |
| watching.toml: honest payers | 350 | −14.2% | −14.2% | −6.5% and −6.5% |
| double-spend.toml: 8 double spends a second | 350 | −10.6% | −5.9% | 4.1% and 10.4% |
| spam-conflicts.toml: one payer spends each nonce 30 times | 80 | 78% | 148% | 97% and 174% |

The time to 99% of the nodes is no longer in any of them. At first each offer left at the next review, which made the second row −4.1%, and 22.6% on the wire. Disputes between two entries now go out together, every 2 s.

The offers are the price, and a cheat can raise it. They could be halved by sparing each outbound peer those whose two spends its tallies have shown. That was not built.

## The swarm

`swarm --shops --edges` had never drawn a network that one node joins. A third of its seeds now do. That node's clock is 1 to 55 s off, and rivals come within 2.5 s of either edge of what pools take.

| relay | seeds | with an unpaid sale | with another failure |
| --- | --- | --- | --- |
| `185ce3b3`, in today's scenarios | 48,000,001 to 48,002,000 | 415 | 3 |
| now | the same | 0 | 3, the same seeds |
| now | 48,000,001 to 48,020,000 | 0 | 20 |

The first 11,000 ran on the relay of `bd1e9b4d`, and the rest on that of `476c975a`. `185ce3b3` fails each of these seeds too, in the same way. Causes are read from each scenario and its verdict. Only those marked * were checked by a second run.

| seeds, less 48,000,000 | failure | cause |
| --- | --- | --- |
| 6907 | a needless gap | A wiped node reported one while it had no peer. `f639a43d` has since cured it.* |
| 8513 | a gap after over 30 s | A shop seeks a sale among traitors, and all public nodes but the bridge go down. It needs both.* [It is open.](bugs/gap-after-a-moment-alone.md) |
| 55, 862, 6822, 9542, 14470, 15273 | late | A wipe, and the chain's software [starts over 10 s late](bugs/late-chain.md) |
| 4653, 5521, 6658, 6968, 9176, 16090 | late, lost, or a stem sent again and again | Pools of 0.11 to 0.22 MiB, a known issue |
| 2007, 12795 | a seed node dropped "for silence" | It is [replaced on an old count](bugs/replaced-on-an-old-count.md) while the network forms. |
| 1933 | a count that stalls | A withholder, in a network with a bridge. Without it the seed passes.* |
| 9089 | up to 4 s late | Wipes and two partitions, with discovery. Not traced. |
| 18906 | 5 s late | Five faults overlap, and nearly all senders use Tor. Not traced. |
| 12326 | a wallet refused with `pool-full` | Three kinds of hostile node among six public ones, and a partition. Not traced. |

The first trials showed two faults of the lab. A simulated pool seemed empty to an offer if no honest wallet paid, which gave three false unpaid sales in 3,000 seeds.
And with pools of 0.1 to 0.3 MiB, one side filled up and payments were lost behind it, as with `185ce3b3`. The judge excuses only the full node itself, so networks with a bridge have roomy pools.

## What it did not make needless

The plan was to delete much of vouching. Each part was switched off in turn, with evidence on, under the tests of tests/watch.

| switched off | what then fails |
| --- | --- |
| A node's own doubts | A rival that is set aside where the sale never goes. A count that should be 0 also reaches 0.1 s. |
| Doubts of entries that most peers lack | Both spends are turned away in one row of nodes, which has yet to hear of the payer. The count reaches 14 s. |
| Passing doubts on | Both of those |
| Passing deafness on | A row of full pools |
| Doubts beyond four hops, and the 5 s after a block | No test of a sale. But the cases above can lie behind any number of rows, and a block can come before the evidence does. |

Evidence needs the two spends to meet at some node. Vouching covers the cases in which they never do. So all of it stays.

`KnownIssue.ACheatWithManyAccountsAndAHostileMinority…` began to pass, on four seeds, and that was no cure. Evidence gave its hostile peer doubts of its own to send, which took back the lie that the test had put in its mouth. The test now keeps the lie up, and fails as before.

## Full pools

Evidence begins where two rivals meet, and a full pool fetches nothing. So when pools filled on both sides of a partition, both rivals stayed `covered` after the heal.
A full node now asks its outbound peers for evidence against each entry that their tallies have not shown. That needs no new message, and an older peer answers with nothing.

| `full-pools-apart.toml` | seeds with a silent rival |
| --- | --- |
| before | 15 of 300 |
| now | 0 of those, and 1 of 1,500 |

In that one, two home nodes each held a rival alone, and every public node was full without either. A node that carried what it has no room for would only have a larger pool.

| other options, on paper | why not |
| --- | --- |
| Go on fetching while full, and drop each body after a look | 300 bytes for each entry where a question and its answer take 76, and the node must remember what it has dropped. |
| End every cover while the pool is full | It is complete, but changes what `covered` means. `watching` says that already. |
| Ask only about what shops follow | It would tell peers which payments those are. |

A link asks about 160 entries a second, from a random start. Two default pools can differ by a million entries, so it takes a thousand links across the cut to find 99% of the rivals in 30 s.

## What is left

- **The node between must hold the sale.** A cheat can date the sale so that it does not, if its clock is over two minutes fast or five minutes slow, and its blocks carry no time. Then it is as good as a partition. So is a hostile node there.
- **A count of a few seconds proves little.** A cheat who holds a sale up beyond the shop's peers gets about 3 s. News from *k* links away takes *k* round trips in any design. Starting the count later would only rename a longer wait.
- **A rival can go straight to whoever makes the blocks.** No relay sees it, so no relay can tell of it.
- **Evidence can be queued.** One link carries 64 pieces in a round trip, and a node checks 1,000 a second. A cheat with ten thousand funded entries and a rival to each can hold the piece that matters up for ten seconds. Shops now [show no count meanwhile](bugs/queued-evidence.md).
