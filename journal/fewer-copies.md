# Fewer copies among few public nodes

## The problem

On twenty machines, each of eight public nodes downloaded 3.8 bytes for a byte of payment. The simulator agrees: 3.73 to 3.82 on eight seeds.
A node got two pushes of each payment. It got nearly two launches too, since every pair had dialled each other, and a launch crossed both links. Relaunches and stems made up the rest.
Among 2,000 public nodes launches are rare, so only small networks pay this. Every network starts as one.

## The options

| option | verdict |
| --- | --- |
| Tell the two links of a pair by their addresses | A node behind a NAT, a proxy or the lab's emulator dials from another address than it listens at. Not built. |
| Learn the pairs from launches that come twice | The evidence stops as soon as one side acts on it, and a peer can fake it by replay. Not built. |
| No pushes at all while launches bring everything | It needs no new message. But a payment that misses its launch would wait for an offer and a request. Not built. |
| **An alias**, which a public node tells its public peers | One message of 9 bytes for each link. |
| **One pusher for each slice, and no relaunch,** while launches bring 95% of what is new | The node measures that itself, over about 256 payments. It goes back under 85%. |

The launcher leaves out the inbound link of a pair, and never the outbound one. So a stranger that copies an alias loses only its own launches.
An outbound peer that copies one costs a single inbound peer the launches of this node, which it then gets by push. Home nodes neither send nor get an alias.

The share counts first arrivals. If pushes often beat launches, they are worth their bytes, and both stay.

## What it gains

`small.toml` with 20 home nodes, no skew and 20 s of load, on seed 5. A public node's download follows from the two overheads of the result.

| public nodes | bytes for a byte, before | after | p50, before and after |
| --- | --- | --- | --- |
| 8 | 3.73 | **2.22** | 0.312, 0.312 |
| 12 | 3.49 | 2.16 | 0.327, 0.325 |
| 16 | 2.80 | 2.56 | 0.336, 0.335 |
| 20 | 2.71 | 2.66 | 0.318, 0.320 |

Among eight, the alias alone gives 3.27, and the single pusher without relaunches 2.82.
With 12 public nodes the p99 of that seed rose from 0.54 to 0.64 s. On seeds 11 to 18, which were fresh, its mean was 0.526 s both before and after. With 8 it was 0.478 and 0.479.
Those runs have 8 s of load and gave 2.5, since the first 800 payments go by before the share is known.

Eight real public nodes and four home nodes, at 1,000 payments a second on overloaded cores, went from 3.72 to **2.44**, in one run each. That misses the aim of 2.3.
A push probably beats its launch more often when nodes wait for a core.
Two later runs of 40 s on full cores, on seeds 76301 and 76302, gave 2.33 and **2.81**. The second was not traced.

## What it brought to light

The change shifted the dice of `OwnUpload.WalletsThatSendTooMuchAfterAnOutageAreStillRefusedAndTheRestIsInTime`, which then failed. On 100 seeds it failed 25 times without the change, and 27 times with it.
A payment's wait ran from when it was queued. So when a long queue had drained, the sender gave those that had only just left to a second hop. They now get a second after leaving, and no seed does that.
**On 12 of the 100 seeds some payments are still late**, as on 10 before. New payments overtake the outage's backlog by the other link, until that is 10 s old.
