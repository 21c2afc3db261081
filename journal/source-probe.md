# Can a peer make a sender show itself?

A sender that waits too long for its payment sends it again. So a peer that can delay the payment's return can see who sent it,
without being on the stem. On `75cfe4c`, one hostile outbound peer of eight named 21 of 28 senders that way, and nobody falsely.

## The probe

`bench/source_probe.py` runs that attack on real processes, with round trips of 100 ms. Every node has dialled the prober, which hears each
launch at once and knows which keys to watch. It swallows their stems and never pushes their payments. It then keeps quiet, or offers each payment
first and answers late or never. A sender counts as named if the prober gets the body from it in any way, other than as its first hop.

| relay | payments whose first hop was honest | named | stems that the prober swallowed | named, of those |
| --- | --- | --- | --- | --- |
| a relay waits 0.5 s longer for a next hop that has done well | 105 | 1 | 10 | 1 |
| it waits the same for all | 459 | 0 | 84 | 0 |

No bystander was named. The load averages were 37 and 46, on 32 cores.

With quiet links, at `e388099b`, it named 0 of 324 and no bystander. It swallowed 47 of their stems, and the load average was 86.

## What it found

We expected the danger to be in the fluff, as before. It was in a relay's patience. A spy that passed most stems on earned a longer wait from
the relay before it. It then swallowed one. The relay launched that payment after 0.7 s, and by the time it was back, a sender that had only
just started had tried its second first hop. That is the same spy one time in seven. The patience is gone.

## What it does not show

The network has seven honest public nodes, so a launch is back at the sender sooner than among 2,000. There is one prober, and no packet is lost.
