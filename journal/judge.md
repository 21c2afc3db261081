# The judge: how the promises are read

[docs/interfaces.md](../docs/interfaces.md) leaves room in places. The rule here is to excuse only what the text excuses, or
what no relay could do. `tests/judge` stands on both sides of each line below.

## Promises 1 and 2

| clause | reading |
| --- | --- |
| Which acknowledgements | All, a repeat's at another node too, unless a connected pool already has the transaction. Repeats stay out of the times to 99%, since they have a head start. |
| 99% | Rounded up, the sender included: with fewer than 100 nodes it means every one. |
| Connected | Running, not paused and on the sender's side from a clock's start to its deadline. A node that came back a moment before the acknowledgement counts in full. |
| No honest public node on its side | As if the node were down, whether it sends or receives. A public node counts for its own side if any other honest node is there to dial it. |
| Got out | Another honest pool had it by the time the sender went down, and that node stays connected, with its disk, until the deadline. |
| The sender goes down | A pause counts. Its return restarts only a clock that had not run out: going down after 12 s does not undo `late`. |
| Within 10 s of a partition's start | Before or after it. The clock stops at the start and resumes at the heal with what it had left. It is the acknowledgement that must be near, not the sender's return. |
| Across the cut | Those nodes have the 30 s after the heal, and no 10 s deadline. |
| 30 s after a heal, restart or resume | Each starts a clock for everything acknowledged so far. It binds a wiped node again, on its new disk. It needs a source that stays connected: the sender with its disk, or a pool that has the transaction. |
| The chain settles it | Only being replaced ends a clock. A confirmed payment keeps its deadlines, which its block can meet, except at a node that was wiped and came back after that block. |
| Hostile peers hold all its outbound slots | As if the node were down, for as long as all `network.outbound` links lead to adversaries. Only the simulator records links, so real runs have no such excuse. |
| A wiped sender | Excused if no other honest pool ever gets it. If one does, the clock starts at the sender's return or at that delivery, whichever is later. |
| A link too slow | The payload alone, with no overhead, would keep the node's download busy for over 5 s without a break. It is excused until that queue would be empty, and then has 30 s. A slow *upload* excuses no acknowledgement: the node should have refused. |
| A backlog too big for the link | The same ideal queue, with what the node missed, is busy for over 30 s less three round trips: see below. |
| A backlog too big for the pool | The pool came within one transaction of full, during a fault or an overload of its link, or in the 30 s after. At any other time, wallets should have been refused sooner. |
| Expiry, and the run's end | A deadline after either binds nobody. `excused` counts the payments that are left with no 30 s deadline, so a short `drain` shows. |

The times to 99% and 100% run from the clock's start and include any suspension, so a partition shows in them even where it
breaks no promise. `catch_up_seconds` is the longest that any node took, from its return, to get something that it was owed.

## Promises 3, 4 and 5

| clause | reading |
| --- | --- |
| Invalid | Acknowledged junk; a delivery that no wallet sent as valid, or over a second after it expired by that node's clock; a forward that a listening peer saw. |
| Duplicate | A second delivery on one disk; a forward that a listening peer saw; a `seq` that changed its meaning. |
| Within a second | Excused only if that node went down or was paused in that second. A partition is no excuse. |
| At up to 3,000 tx/s | The phase's own rate of valid submissions, then or in the second before. |
| Under half full | That node's deliveries and its own acknowledged payments, less what has expired. |
| Most outbound peers are full | More than half of the node's links at that moment lead to a pool that is over half full, or to an adversary. A real run's record has no links, so there it takes as many such pools within the node's reach. |
| Which refusal | Each excuse holds only for the codes that it explains. A half-full pool excuses `pool-full`, `queue-full` and `fee-too-low`; too high a rate only `queue-full`; a failed disk only `disk-failed`. |
| Its own upload | What its wallets send would keep the upload busy for over a second without a break. |
| Private | Judged for every design, so the baselines fail where they should. Spies that fill slots are still within the share. |

The clauses on cheats and on settlement are read in [stand-in-chain.md](stand-in-chain.md).

## A wrong first reading

A public node at first always counted as "an honest public node on its side", so it was never excused. In the first swarm
run that gave `late` verdicts such as "due at 99% of 1 nodes" (seeds 123, 613 and 933): a node all alone was being told to put
its own payment in its own pool. That helps nobody, and fluffing one's own payments without peers is a known leak. Reading the
clause as "no *other* public node" would also have excused a public node that home nodes could dial, so only being all alone does.

## A second look at checks that were changed after a failure

A check that is changed because it failed is the likeliest to have gone soft, so each was read again against the promises.

| change | verdict | done about it |
| --- | --- | --- |
| The witness allows a stem up to 8 times on a link, and none after the node has shown it as fluff | Strict enough. A duplicate is what is in the *pool*, and the text allows a second stem, so the first rule was wrong and the limit of 8 asks more than the promise. But between public nodes forwarding is offering, and offers were not counted. | A third fresh offer of one transaction on a link is a duplicate. |
| A public node that is all alone is excused | Strict enough. Nobody else is connected, so only its own pool is let off. When company returns, the 10 s clock starts again, where the text gives 30 s. | Nothing. |
| An acknowledgement that crosses a wipe is the old disk's | Right, but it went by the wallet's *planned* turn. A wallet that ran late could be answered by the new disk, and the loss be excused. | What is sent once the node is back is the new disk's. |
| The dialer's test bounds attempts at spares only, and always keeps a regular | As strict: there are only 8 regulars, and it added that each one that is up gets its link. It let a spare be dropped needlessly, if the slot was refilled in 10 s. | A spare goes exactly when there is one link too many. |
| The embargo's shape is held to Kolmogorov and Smirnov's bound | **Weaker than before.** It compared the two only at the observed values, so a fixed embargo at the top of the range, or beyond, passed. That is the leak which the test is for. | Compared at every millisecond. A fixed embargo now fails. |
| The leak and route tests use an outbound peer, or a home node that ends no stems | Needed, since woven stems end only on routes from outbound peers. But two cases fell out: what a stem's sender hears from the node that ends it, and a home node's share of endings. | A test for each. |
| The swarm capped public uploads in seeds with flooders | It hid a bug of the simulator: see [bugs/first-bugs.md](bugs/first-bugs.md). | Fixed, and the cap is gone. |
| The witness passes over offers of a short id that two transactions share | Needed, since such an offer may be of either, but **a little weaker than it need be**: it also stops counting repeats of that short id. That is about 5 transactions in 150,000, whose bodies and stems are still judged by full id. No test has a shared id. | Repeats of a shared short id are counted again, against twice the limit. |
| The test of the order within batches pins its routes | **Weaker than before.** It no longer ran the default, where 20 stems make several batches. | It runs the default too, and compares every peer's batches. |
| The test of which routes end stems pins them | **Weaker than before.** By default, nothing held a public node to ending its share from outbound peers and none from inbound ones. | A test for the default. |
| The tests of a pinned epoch, of merging, of a relay that hangs up and of the companions' attack pin their routes | As strict, but they now speak of an option. The default gives those properties up on purpose, and has tests of its own for the direction, the even draw and a repeated stem. | The hang-up test's name says so. |
| The catch-up test pins its route; the embargo and held-stem tests use a home node that ends no stems | As strict. They need a stem to take a known link, or to be held at all, and no bound or comparison moved. | Nothing. |
| A small pool refuses wallets at 17/32 full, not at half | As strict: the test still stands on both sides of the line, one payment apart, and still fills the pool with nothing evicted. The promise forbids refusing *under* half. The room left for relaying is a sixteenth smaller. | Nothing. |

Reading `lab/judge` against the text found two more excuses that the text does not give. Both are gone, and the swarm passes without them.

- Any fault, however brief and wherever, excused every pool that filled at any later time.
- A partition near a sender's *return* suspended the clock of a payment that had been acknowledged long before.

These remain, and are more generous than the letter:

- "Under half full" counts the node's own acknowledged payments that are not in its pool yet. A node with no peers has an empty
  pool however much it accepts, and could not refuse in time otherwise.
- "A link too slow" begins at 5 s of unbroken payload, though an ideal link might still make the 10 s.
- The testnet fails a live stream that is 1 s behind `at_ms`, not "about 100 ms", since the lab shares the machine. The lag beyond 250 ms
  counts towards the deadlines.

Not judged: that holders keep a backlog which is excused. No run goes on until such a pool has room again.

## A third look: half of the payments had no deadline

In the shop swarm, 46% of the acknowledgements had no deadline (seeds 1 to 100). Half of its chains confirm within 10 s, and settlement ended every clock.

| option | free of a deadline | verdict |
| --- | --- | --- |
| Draw only slow chains | not run | It would stop testing blocks that overtake payments, which is how sales get missed. |
| Keep the clocks of confirmed payments | 7.4% of 287,812, on seeds 401 to 1400 | Chosen. A shop is owed such a payment anyway, and every node fetches what a block names. |

Of that 7.4%, half are payers over the cap, which the swarm makes small on purpose. The rest were replaced, or wiped with their sender.
This asks more than promise 2 does, so a miss is also counted as `though_confirmed`. We expected the stricter rule to show late payments. It showed none in those 1,000 seeds.

Three other rules were wrong:

- Any fault anywhere let one half-full public node excuse every `pool-full`. The simulator now records each node's outbound links.
- A half-full pool excused any refusal, even `unfunded` or `bad-expiry`.
- A repeat started a 10 s clock for nodes that had 30 s to catch up after a power cut (`thin-return.toml`, seed 1).

## A fourth look: the stricter judge had new excuses

Each rule of the third look, and of [judging-unpaid-sales.md](judging-unpaid-sales.md), was held against the promises. Each mend has a made-up run in `tests/judge`.

| it excused too much | now |
| --- | --- |
| Confirmed payments counted towards a backlog, which then excused unsettled and new ones too | They excuse only each other. |
| A node whose chain started late had no deadline meanwhile | The excuse is gone. |
| A retry started no clock if only its own node's pool had the payment. If the first try was never answered, nothing bound it at all. | It must be in another node's pool. |
| A node that was away when a block was dropped never owed what that block had replaced | Each later return starts a clock. |
| In a real run, a few adversaries anywhere excused every `pool-full` | Only those that the plan has the node dial count. |
| A gap was right while the slowest *possible* clock called the payment too far ahead | The real clocks count. If the shop's own accepts it, a peer that holds it makes the gap wrong. |
| A restart let a node forget a rival that had just expired | The rival counts for its 2 minutes. The node did forget it (`swarm --shops`, seeds 54 and 89). |
| A rival that expired while a block had settled it did not count once that block was dropped | It counts. The node forgot it too (seeds 22 and 180). |

[watching.md](watching.md) says how the node was mended.

## A fifth look: four swarm failures that were the judge's

Each was decided by someone who had not written the relay. Each rule has a made-up run on both sides of its line.

| failure | rule | why |
| --- | --- | --- |
| A sender's return started a 10 s clock for a payment that was confirmed by then | No such clock starts again. The 30 s clock still does. | Promise 2 ends when the chain settles a payment. |
| `swarm --shops --seed 1091`: the same, but the block was dropped while every node was off, and the chain's software started 13 s late | The block counts until the sender's chain could tell it of the drop. | A settled payment may leave the pool, and only that software can say that it is open again. |
| `swarm --seed 3792`: a partition of every node kept a drop from them all, and they had 2 s left | The 30 s begin at the heal. A partition that began after the drop changes nothing. | The judge had meant to allow this, but looked only at partitions that cut a link. |
| `swarm --shops --seed 1222`: a late gap, while the shop's only outbound peer was a traitor | The 30 s begin again once most outbound peers are honest. | The promises to shops say so. |
| `swarm --shops --seed 488`: a wiped node had no block for 13 s | It is not bound by a deadline that comes before its first block. Every later deadline stands, even one a moment later. | It knows of no funded payer, so promise 3 forbids it to take anything. A node that kept its disk still has no excuse. |

## Tests that changed with the new fluff

These too were read by someone who had not changed them.

| test | what it had lost | now |
| --- | --- | --- |
| Entries read, in `fuzz/siege.hpp` | The limit was about 100 times what the corpus reads. | One pass over the pool for each message. |
| `agree_on_cover`, in `fuzz/chain_fuzz.cpp` | One node could fail to cover any payment. | They must agree, unless somebody made a rival. |
| A traitor's cost at home | The download's burst hid over 9 GB a day of upload in a short run. | The upload has a limit of its own. |
| A confirmed own payment | Any one peer could be given it. | It must be the first hop. |
| Floods on real links | They sent 6 MB, where the budget is 1.5 MB. | 1.7 and 2 MB. |
| Silent strangers at a node with no outbound peer | The case was gone. | It must still relay. It was no longer `ready`, [until `185ce3b3`](bugs/silent-strangers.md). |
| A payment that one peer gets during a catch-up | It had to come within 6 s, ahead of a 20 s backlog. | **Not restored.** It takes 18 s, since that peer's next tally waits for its first round. |

## A sixth look: Tor, the compact encoding and the new timers

Every expectation that changed after `a1d45d3` was read by someone who had not changed it.

| change | verdict | now |
| --- | --- | --- |
| Any partition counted as an outage of Tor, for every sender | **Too generous.** One home node that was cut off excused everybody's refusals, and stopped their clocks. | It counts only for a sender that can't reach most honest public nodes. |
| The 5 s in which to notice that Tor is back also delayed the clocks | **Too generous.** They "start again when that proxy works again". | They do. `swarm --seed 298` is now 1 s `late`, alone among 410 scenarios with a send proxy. That is still open. |
| `queue-full` beyond 32 keys in 10 s | **Too generous.** A node's 256 visits carry 64 keys at once, and junk counted too. | Beyond 64 keys of valid payments. With 100, seed 25576 would fail. |
| The end of an overload; random messages; three tests of a busy key's visits; the shipped examples | **Weaker than need be.** 100 ms had become 1 s, 30 s had become 40, and exact counts had become bounds. | As strict as before, and they pass. |
| The tests of hidden rivals | A node that never said yes would have passed. | A control with no rival. |
| Tor may begin 124 circuits for a busy shop, not 75 | **Weaker, and left so.** It also counts the circuits that ask a seed. The shop's own are still held to 25. | |
| The simulator trusts the signatures that it has just made | As strict. Flawed payments are still verified, `invalid` goes by the plan, and a test verifies the signer. | |
| The simulator reads a shop's wait from `covered_since` | It now reads the same count as the API. | |
| The relays' waits, stand-ins, pending links, bans, pieces of a rollback, the hung disk, the spies' guess, the link's fuzzer, and an overhead above -0.3 | As strict. Each follows a change of design. Compaction moved the floor of the overhead. | |
| `restarts` rules out a sender below 1e-200 | No weaker in practice. No printed figure can show such a share, and it would take dozens of contrary clues to win it back. On three small runs of `active-public` (20 senders) it named 13.7, 3.4 and 10.2%, and the one of `a1d45d3` 7.4, 3.4 and 10.2%. | |

Three excuses remain that the text does not give: the sender that can't reach most public nodes, the 5 s for refusals, and the 64 keys.
Without the first and the last, 5 of 199 scenarios with a send proxy fail (seeds 298, 482, 949, 991 and 1478). The first and the last [are gone now](bugs/tor-recipients-away.md).

[A seventh look](bugs/judge-excused-too-much.md) narrowed five more excuses. [docs/interfaces.md](../docs/interfaces.md#how-the-lab-reads-the-exceptions) lists those that stay.

## When a backlog can't fit a link

The rule was that the bare payload must take over 30 s at the link's full rate. That asks the impossible of a backlog just under the line,
because no byte can come until the node has asked for it. So each cost was put to one question: must an ideal protocol pay it on the lab's links?

| cost | allowed | why |
| --- | --- | --- |
| Connecting, agreeing on keys, and saying what is missing | Three round trips to the farthest planned peer of the node's cohort, with jitter | No protocol on encrypted TCP links can skip one. It is 1.5 s at most in `world.toml`. |
| Ids and requests | Nothing | A node could say when it left, and be sent everything since. Ids are our design's choice. |
| Framing | Nothing | Transactions give their own length, and a tag on each 64 KB takes under 10 ms in 30 s. |
| Packet headers and TCP's slow start | Nothing | The lab's links charge for neither. On a real line the headers would take 4.4%. |
| Noticing a heal, and waiting to redial | Nothing | How often a node tries is its own choice. |
| New payments meanwhile | As before | They already join the ideal queue. At 400 tx/s they take 8% of 12 Mbit/s, so a backlog of 27.6 s was excused even by the old rule. |

None of these figures comes from a run of our protocol. If it misses a backlog that the rule binds, the protocol is at fault.

## Cost

A spike is 1.3 billion deliveries, which would take 21 GB to hold. So streams are pulled 128 nodes at a time, and each transaction
keeps only its slowest 1% of delays. Nodes with the same kind, link and faults share their excuses, which are worked out once for
each such cohort. Runs with faults read the streams twice, first to learn what had got out.

`bench/judge_bench`, 14,000 nodes, one run on a heavily loaded machine. About an eighth of the time makes up the deliveries.

| run | deliveries | CPU for each | peak memory |
| --- | --- | --- | --- |
| 400 tx/s | 0.17 billion | 16 ns | 37 MiB |
| with three faults | 0.16 billion | 26 ns | 40 MiB |
| 3,133 tx/s | 1.3 billion | 19 ns | 201 MiB |
