# A light wallet goes on to further gateways

## The problem

A wallet had six gateways: two that check, and four that carry. With a third of the public nodes down and a twentieth swallowing payments, all four carriers fail about one wallet in fifty.
Of 7,900 simulated payments, 28 were acknowledged and never got out. Another 66 found no gateway at all, and the lab had counted those as skipped turns.

## Options

| option | result |
| --- | --- |
| Post to the checkers too | Not built. A checker learns only a prefix, and would then learn the payment. It adds just two more chances. |
| Post to all that are left, at the third try | Not built. With ten carriers, eight would see the payment, and one of those spies more often than not. |
| **Twelve gateways, and from the third try two at a time** | None lost or late. The slowest took 7.2, 7.7 and 8.4 s on three seeds. |

A further gateway sees a payment only after four have failed it. So the rule costs privacy only where the payment would have been lost.

## What it costs

The same outage with a tenth of the nodes spying: 520 nodes and 4,000 payments, one run of each seed. The first six gateways of each wallet are the same in both.

| seed | lost, before and after | named, before and after |
| --- | --- | --- |
| 9401 | 15, 0 | 10.1%, 10.1% |
| 9402 | 22, 0 | 18.4%, 18.6% |
| 9403 | 27, 0 | 16.1%, 17.3% |

Our first comparison drew each wallet's twelve in one go. That changed everybody's first gateway, and the noise of a few points hid the effect.

## What the simulator leaves out

A gateway that is down costs a simulated wallet no time. A real one waits for a timeout if the machine is silent, so its slowest payments take longer.
