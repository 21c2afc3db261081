# The last sweeps of fresh seeds

What does the simulator still find on seeds that nobody has tuned on? Both sweeps ran at `5c6b288a`.
We ran each failure again at `9aecbae1`, the commit before, to see whether the last change to the relay had caused it.

## `swarm --seeds 14000001..14040000`

Nine of 40,000 seeds broke a promise. They made 11,681,915 payments, of which 2.4% had no deadline. No shop got a wrong answer.
All nine break the same promise at `9aecbae1`, with the same count. None was fixed.

| seed | what broke | cause | row in the README |
| --- | --- | --- | --- |
| 14018962 | 69 payments missed a home node's 30 s to catch up, and count as lost. 29 more were late. | The node had been wiped. Its only seed had been wiped and cut off, named nobody, and went down for 39 s. [The payments came when the seed was back](bugs/wiped-without-a-seed.md). | "A wiped node reaches a seed…" |
| 14037221 | One payment was 3.2 s late. | A wiped node reached two seeds, and a partition cut it off before they answered. [The third seed was down](bugs/wiped-without-a-seed.md) for 12 s more. | The same, which now names this case. |
| 14017366 | 137 payments were late, by about 0.25 s. | A wiped node [took its only seed for busy](bugs/seed-taken-for-busy.md), and noticed its return 2.8 s late. | New: "A wiped node's only seed loses power…" |
| 14017254 | 15 payments were late, by about 2 s. | The senders use Tor. One honest public node was running, and their circuits to it had [hostile exits](bugs/tor-keys-kept-too-few-routes.md). With honest exits the seed passes. | "A sender uses Tor, and hardly any…" |
| 14028156 | One payment was 1.8 s late. | The same, with two honest public nodes and three hostile exits. | The same. |
| 14025954 | One payment was 1.2 s late, at its own node. | That public node [had no peer](bugs/alone-without-its-own.md) for 18 s. The only other running node had been wiped, and its seed was down. | "A public node is cut off from every peer…" |
| 14012995 | Honest peers were dropped four times. | A new node [replaced a seed that had no block yet](bugs/replaced-on-an-old-count.md), though it had found other peers. | New: "A new node's first peer…" |
| 14025724 | Twice. | The same. | The same. |
| 14035140 | Three times. | The same. | The same. |

## `swarm --shops --seeds 14100001..14120000`

Ten of 20,000 seeds broke a promise. They made 5,639,683 payments, of which 4.3% had no deadline. No shop got a wrong answer, and no payment was lost.
All ten break the same promise at `9aecbae1`, with the same count. None was fixed.

| seed | what broke | cause | row in the README |
| --- | --- | --- | --- |
| 14109485 | 28 payments were late at one home node, by up to 17 s in those that we looked at. | The node had been wiped. Its only seed took the connection while paused, never answered, and [was away for 20 s](bugs/wiped-without-a-seed.md). [Taking it for busy](bugs/seed-taken-for-busy.md) added 5 s. | "A wiped node reaches a seed…" and "A wiped node's only seed loses power…" |
| 14110092 | 26 payments were late, by about 2.3 s. | Every public node was wiped, and their [chains started 11.7 s late](bugs/late-chain.md). With no lag the seed passes. | "A node has an empty disk…" |
| 14110255 | Four payments were up to 0.8 s late. | A wiped node crashed before its first block, and its chain then started 10.4 s late. With no lag the seed passes. | The same. |
| 14106885 | One payment was 12 ms late. | A wiped node was paused just as it returned, and its chain started 10.5 s late. With a lag of 8 s the seed passes. | The same. |
| 14109502 | One payment was 0.7 s late. | It had been over its payer's cap, and [a paused node took it only when its late chain started](bugs/surplus-waits-for-a-late-chain.md). The rule at fault was not traced. | New: "A payment stops being over…" |
| 14111461 | An honest peer was dropped. | A new node [replaced a seed that had no block yet](bugs/replaced-on-an-old-count.md). | "A new node's first peer…" |
| 14114815 | One payment was 11 ms late. | A wiped node came back from a loss of power, and [its chain started 10.2 s late](bugs/late-chain.md). The payment came 30 ms after that, as it does with a lag of 12 s. With a lag of 8 s the seed passes. | "A node has an empty disk…" |
| 14114635 | Ten payments were late, by up to 7 s in those that we looked at. | Over half of the nodes were wiped, and then partitions and two losses of power came. Two senders' stems left over 4 s after the longer of those ended. We moved that end, and the stem that we followed moved with it. With two seeds the run passes. That fits [wiped nodes whose only seed is away](bugs/wiped-without-a-seed.md), but we did not follow their dials. | "A wiped node reaches a seed…" |
| 14116222 | Four payments were up to 0.4 s late. | Every node was wiped while nearly half were down for 44 s. The sender's stem left 6.2 s after their return, whatever the chain's lag. Its first hop did not pass it on, probably for want of a block, so the sender started the fluff 3.3 s later. With two seeds, or a lag of 5 s, the run passes. We did not trace the 6.2 s. | "Nearly half of a network with one seed…", which now names this case. |
| 14113631 | One repeat was refused as `unfunded`. | The node was a block behind, and [held later payments that spent that block's money](bugs/repeat-called-unfunded.md). | New: "A payer spends its money…" |

## Fuzzing

Each of the 14 fuzz targets ran for ten CPU-minutes at `85bf7e37`, and found nothing.
