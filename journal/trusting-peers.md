# False backlogs, full peers, and when a payment counts as seen

*The rules for a backlog and for *seen* have since changed: [one-fluff.md](one-fluff.md), [stem-timers.md](stem-timers.md).*

Two more findings of the audit of `5504196`. In both, the node drew a conclusion about the network from too little evidence.

## A false backlog

A node that catches up does not pass the backlog on, since its peers have it. It says that it is not `ready` meanwhile. A backlog began with 256
entries from any peer that claimed to listen, and one entry every half second kept it going. So a stranger could keep a public node unready for ever, and
what it supplied was not pushed to the node's shops: one missed 3 of 12 sales.

Now only outbound peers can start or prolong a backlog, and only by supplying more than 20 entries a second. `ready` goes by a majority of outbound peers,
so one hostile peer among eight can't move it either.

The price is paid by a node with no outbound peers that restarts on an empty disk. It pushes what it fetches to peers that have it already, until its feed
falls a second behind and turns to offers. We chose that over trusting inbound peers when there are no others, because the first node of every small
network is in that position. What comes by catch-up no longer counts towards overload, so this does not get wallets refused.

## A payment that goes nowhere

A node with a larger pool than its peers acknowledged a payment that none of them had room for.

Peers now say when they are full. They say so at the point where they refuse their own wallets, not when the last byte is used. So what the larger
node acknowledged just before still finds room. It takes more than half of the outbound peers, so liars need five of eight links.

## When a payment is seen

`seen` used to mean "in our pool". But a node puts its own payment there itself when both first hops swallow it. Peers that get the body from us never offer it back, so nothing
tells us that they took it.

| option | why not |
| --- | --- |
| Never put an own payment in the pool; keep sending it until it returns | The simplest rule. But a node with only inbound peers then has no way to publish past hostile ones, and the baselines need the pool. |
| Read the evidence from offers, tallies and catch-up digests | It adds no traffic. But it takes three mechanisms: for public nodes, for home nodes, and after a restart. |
| Ask about every fluff that starts here, own or not | It hides whose payment it is, except after a restart, when only own payments are left to ask about. |
| **Ask about own payments only, at the first hop** | Chosen. It reuses `Clarify`. The first hop has seen the stem already. |

The question tells the first hop that the payment is ours, where it could only guess before. It is asked only after both first hops have failed, or if the node restarts
within about two seconds of sending. Other peers are asked only after the first hop has ignored four questions.

A stem that loops back and ends at its own sender is not asked about. If it were, a first hop could send any stem back, and learn from the question whose it was.

Our first version sent one message for each payment. A busy node would have been dropped for chatter after a restart, so questions go out in batches.
