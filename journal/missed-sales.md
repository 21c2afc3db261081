# Missed sales

**The problem.** Catch-up compares only open entries. So a node never got a payment that the chain confirmed while the node was away,
and its shop was not told. The independent check found this with a node that had no peers for 5 s:
`python3 -m tests.promises races-split --seed 9401 --public 5 --home 6 --rate 400 --hostile 2` reported `sale-missed`.

Blocks now bring their transactions, so none of it is left.

## Ask by id, or compare settled entries too

Both were run on `scenarios/away.toml`, seed 1: 400 payments a second, and one of two home nodes is down, on a link of 25 and 5 Mbit/s.

```sh
build/larkspur-lab sim scenarios/away.toml --set fault.seconds=600 --set load.seconds=650 --json -
```

The time is `shops.longest_after_block_seconds`. The bytes are both home nodes' bodies, offers, requests and catch-up over the whole run, as a share of the payload.

| away for | by id | comparing settled entries | by id, on real processes |
| --- | --- | --- | --- |
| 5 s | 2.2 s, 161% | 1.3 s, 163% | 2.2 s |
| 60 s | 4.1 s, 149% | 3.2 s, 150% | 5.1 s |
| 10 minutes | 23.9 s, 137% | 22.4 s, 141% | 24.1 s |

The real runs are the same command with `testnet` and `--set chain.sales=1`. After 10 minutes the node lacks 215,000 payments, or 65 MB, which take its link
21 s alone. So 30 s is enough for about 12 minutes away.

Comparing is a second faster, and it takes four lines away where asking by id adds about 450. It lost because it keeps only part of the promise:

- It can't report a gap. That needs the list of missed ids and a definite "no" from each peer, which is most of those 450 lines.
- It does not put open payments first.
- A brand-new node would have to fetch up to an hour of history, 430 MB at this rate, or differ from its peers on every new link.
- Nodes rightly differ over replaced entries, so those would be compared again until they expire.

## Choices within the design

- **Two messages of their own, and not the fetcher.** The fetcher works from offers. To use it, the node would first ask all eight peers what they hold,
  at 64 bytes of upload for each payment. After 10 minutes that is 22 s of a home upload. Asking one peer at a time for bodies costs 8 bytes. This was reckoned, not run.
- **Eight bytes of each id.** Four can be ground to collide, and a cut-off list of matches would then be a false "no". Full ids cost four times the upload.
- **The answer ends with a mark, and lists nothing that is absent.** So a mass of expired payments costs no download.
- **The search goes on after a gap.** A node on the small side of a partition rightly reports gaps, and must still show those sales after the heal.
  Its peers may stay the same, and fetch the payments only then. They say so with `MoreConfirmed`. A `Nudge` would do, but it starts a catch-up
  at every peer, and a cheat whose declined payment is confirmed could cause that in each block.
- **Nothing new is written for a missed payment.** The ledger keeps each block's ids anyway, and a restart holds them against the pool. One record is added when
  a payment arrives after its block, or it would look missed once it has expired. That a gap was reported is not recorded, so a restart may repeat it and can't lose it.
- **History is the snapshot that a brand-new node starts from.** "Whatever came before the node was first ready" was rejected: a node that is cut off from its first
  minute would lose sales in silence. "The first block" was rejected too, since the recovery from a deep reorganisation removes an old node's ledger.

## Wrong guesses

- **A peer that is silent for 10 s is withholding.** On a link of 0.5 Mbit/s, fresh payments leave no room for answers. The first version reported 55,000 false gaps
  there, and 12,000 at 1.3 Mbit/s. The clock now stops while payments arrive and every outbound peer is late, and those runs report none.
- **Smaller requests would help a nearly full link.** At 2 Mbit/s, where fresh payments and stems take most of the link, 30 s away take 60 s to make up, and fresh payments are up to 18 s late meanwhile.
  Resting a slow peer gave 59.6 s, and limiting the requests that are open at once gave 58.5 s. Neither was kept. At 5 Mbit/s it takes 9 s.
- **Any missed payment that comes shows that the silent peers are only slow.** It shows that of the peer that brought it, and of no other.
  In `swarm --shops --seed 115`, a payment from another block gave 13 inbound peers that never answered 10 s more, and the gap was late. Each peer now has a wait of its own.

## What is left

- If the node's only outbound peer is a traitor, its slowness passes for a full line and delays a gap (`swarm --shops --seed 1222`). The promises to shops need most outbound peers to be honest.
- The judge calls that run at 2 Mbit/s a violation, and likewise at 1.05, 1.3 and 1.5 Mbit/s, since the payload alone would have fitted.
- If every outbound peer withholds its answers and still relays fresh payments, a gap waits until the payment has expired, 70 minutes after its block.
- A snapshot that skips blocks hides the ids that it does not list. Shops [now get a gap](bugs/snapshot-hid-sales.md) if it skips over 65 minutes.

## Waits that added up

Six of 30,000 swarm seeds had a shop with neither its sale nor a gap after 30 s. In each, a partition or a silent peer stopped one wait, and the next then ran in full.
The ten seconds for a stalling peer now count from the start of the round, with at least five after half of the outbound peers have answered. Two false signals went as well:

- A source that has fallen silent passed for a congested line (`swarm --shops --seed 229596`). Congestion now needs peers that are still heard.
- At a node with no outbound peers, stalling strangers were "half of the sources" (`swarm --seed 139720`). One answer is now enough there.

## A sleeper's own upload

On long-sleep.toml, a home node with 1 Mbit/s of upload took up to 60 s to catch up, in 5 of 11 seeds (7001 to 7011). The first guess was that its download was too small. A trace showed the download idle for 20 s.
The node had woken to a reorganisation, and hinted to all eight peers. Its pool was minutes old, so each of them had it list everything, and its own requests waited behind those lists.

A home node now holds that hint back until it has caught up. Of the four worst seeds, three then caught up within 30 s, and 7009 took 46 s in place of 60. That one is not traced.
