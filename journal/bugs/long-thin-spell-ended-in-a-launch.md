# On a line that was too thin, a sender launched what had got out

**Found by.** The work on thin lines, in `scenarios/lines/too-thin.toml`. It was traced at `96436352`.

**How it showed.** On seeds 1 to 4, one of the two home nodes launched 317 to 632 of its own payments, each about 27 s after its acknowledgement. Every node was honest, and the payments had long been out.

**Cause.** Only two peers offered anything to a node whose line was too thin. Their offers and the hop count as three nodes' word, which [stops a payment's time](silence-taken-for-a-black-hole.md) for as long as the lag lasts.
But a node without quiet links may have one of those two as its hop. Two nodes are believed for 20 s, and the next hop should then be asked.
It never was. Three older rules kept the payment at its hop until the deadline: no tally had been checked, it seemed to be in line, or it needed more witnesses. At the deadline only the launch is left.

**Fix.** Three peers now offer everything to such a node. And once the 20 s are used up, none of those rules holds a payment that a peer has shown.

| on seeds 1 to 12 | launches | of those, after 20 s | refused needlessly |
| --- | --- | --- | --- |
| Only the first rule yields | 4,098 | over 1,500 | 1,387 |
| All but the third yield, and the first two also 4 s after the acknowledgement | 3,020 | over 1,000 | 3,338 |
| The fix | 1,145 | 0 | 1,583 |

On the fresh seeds 101 to 108, no payment was launched after 20 s either.

**Cost.** A third peer's offers, while the line is too thin: about 4 bytes for each payment in the network.

## Left open

When a spike begins, pushes fill the line before the node knows that it is too thin. Only one peer, or none, shows it the payments of those seconds, and they are launched at 6.5 s.
That befell 23 to 411 payments on six of the eight fresh seeds. The sender sees the same as from a black hole and an echo, and then the ten seconds need the launch.

We tried asking the second hop after 4 s. On the ten seeds that had such launches, they only fell from 2,506 to 2,375, and refusals rose from 2,722 to 3,208. It seems that the same queue held up the hop's answer. That was undone.

**Test.** `ThinDownload.ThatLastsForLongerThanTwoNodesAreBelieved…`. `KnownIssue.APaymentWhoseReturnWaitsInAQueue…` is expected to fail.
