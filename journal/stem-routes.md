# Where a stem goes, and where it ends

*These routes have been replaced: [outward-stems.md](outward-stems.md).*

## The problem

Under the paper's rules stems travel on outbound links, so a home node relays none, and any stem from one is its own.

Figures are spies.toml or black-holes.toml with 14,000 nodes and seed 1, at `62eff30`, as in [embargo.md](embargo.md).

## Outbound only, or woven

| | keys | to 99%: p50 / p99 | hit rate (public senders) | surest 5% |
| --- | --- | --- | --- | --- |
| outbound only | `routes=outbound ends=diffusers`; removed in `b51f5ad` | 0.77 / 1.68 | 10.5% (13.7%) | **100%** |
| woven | `ends=diffusers` | 0.87 / 1.84 | 10.7% (13.8%) | 64% |
| **woven, ending at the turns** | | 0.95 / 1.86 | 10.2% (12.7%) | 69.5% |

Weaving costs 0.2 s and takes away the spy's certainty. Its weakness is that inbound links are cheap. With `adversary.N.fills_slots=1`
the attacker takes every spare inbound slot of every public node:

| attacker | routes | to 99%: p50 / p99 | hit rate (public senders) | surest 5% |
| --- | --- | --- | --- | --- |
| spies | outbound only | 0.69 / 1.57 | 10.4% (13.2%) | 100% |
| spies | woven | 0.88 / 1.76 | 11.9% (**19.9%**) | 88% |
| black holes | outbound only | 0.72 / 2.99 | 10.9% (14.9%) | 100% |
| black holes | woven | 1.72 / 3.72 | 12.8% (**23.6%**) | 100% |

So against that attacker weaving is no better for home senders, and breaks the privacy promise for public ones, because most stems then
surface one hop from them. It stays the default because that attacker needs some 128,000 links, and six in seven senders are at home.

**Ending at the turns.** A first hop has only about 8 public inbound peers, so each fluff that starts there names a public sender one time in
eight. With diffusers at a chance of 0.3, an attacker who blames only public nodes got 18.8% of them (7,000 nodes). Stems now end only where they
arrive from an outbound peer, which is never a first hop. Making a whole home node a diffuser was ruled out before it was built: the supernode
would learn which, and any stem from one would be its own.

## Pinned, or drawn for each stem

The paper pins routes for an epoch so that an attacker can't intersect many paths. We did too, one to one. The independent attack
([attack.md](attack.md)) turned that round: payments that surface at the same place came the same way, and betray each other's senders.

| 7,000 nodes, `e38a3cd` | dropping-spies: hit rate, precision | repeat senders unmasked (1,400 nodes) |
| --- | --- | --- |
| `pinned_routes=true` | 14.6%, 14.1% | 11.9% |
| **drawn for each stem** | 13.6%, 13.0% | 11.9% |

Intersection now finds a busy key's first hop, but the lasting first hop stops it there. One trap came with it: if a first hop never sent a stem
back, a key with several hundred payments would belong to the one inbound peer that never got any. So inwards a stem may go straight back.
That was reasoned, not measured. Drawing for each stem also spreads a busy sender over all home uploads. The epoch now only changes the
secret behind the draws.

## The first hop

A wallet reuses its key, so each new first hop is a new chance of meeting a spy. repeat-senders.toml with 1,400 nodes at 10 tx/s for 480 s, at `7386337`:

| first hop | epoch | repeat senders unmasked |
| --- | --- | --- |
| redrawn each epoch | 20 s | 56% |
| redrawn each epoch | 120 s | 45% |
| redrawn each epoch | 600 s | 22% |
| **lasting** | 20 s | 11.9% |
| **lasting** | 600 s | 15.2% |

The last two differ by chance: there are only some 150 repeat senders. At full size the default unmasks 13.0% and the textbook 69%.

The first hop is therefore kept across epochs and restarts. A ranking by a secret hash of the address would have needed no state on disk, but
each replacement peer would outrank the old first hop one time in eight, so a peer could force new draws by hanging up.
