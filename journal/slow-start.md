# Holding a sudden surplus

## The problem

With [the window](admission-window.md), a leap to ten times what lines carry still made over 10,000 payments late. Traces showed three causes.

- **A lag takes 0.6 to 0.85 s to show at a public node.** At a home node it takes up to 1.15 s, since pulses queue behind its download. By then six seconds of work are in.
- **The burst then drained at half speed,** since public nodes go on taking the floor. The first prototype had none late because it withheld that share for 8 s, and so failed nine tests of feigned lag.
- **A leap counted as a steady rate.** Its first returns raised the node's best rate, which bought it a window of 8 s. That made `flood` late.

## The design

Suspicion holds a payment, and only a lag refuses it. In heavy traffic, a payment that does not fit the windows waits unacknowledged for up to 0.5 s. If no lag has shown by then, it is taken.
A node that already refuses holds nothing. Nor is anything held at up to 3,150 payments a second, so a spike to the peak is as quick as before.

The earlier attempt at a slow start doubled a rate by the clock, and so only moved the burst. This one lets the first tenth or quarter of a second in at full speed, which is enough to cause a lag, and then waits for that.

## What each change gains

These are single runs on seeds that we tuned on, with signing left out. Each cell is the slowest payment in seconds. The runs at ten times had 5 to 7 s of load.

| each adds to the last | `home-10x` | `uploads-10x` | `cpu-10x` | `flood` |
| --- | --- | --- | --- | --- |
| before | 9.4 | 10.0 | | 13.7 |
| a hold of 0.7 s, once the floor is exceeded | 9.1 | 10.5 | | 9.8 |
| the hold begins when the pool's rate is heavy; a leap has cleared only after 0.7 s | 8.4 | 7.7 | 9.4 | 4.0 |
| (that 0.7 s with no hold) | 9.7 | 9.5 | 6.6 | 17.5 |
| peers' pulses begin it too; the node's own lag counts; only what has cleared is a steady rate | 7.0 | | 5.6 | 2.7 |
| public nodes send their first pulses at once | 2.1 | 7.8 | 5.6 | 1.7 |
| a standing lag of 0.1 s, and not 0.3 | 1.7 | 6.8 | 4.4 | 0.8 |
| **a hold of 0.5 s** | 1.9 | 7.9 | 5.6 | 0.9 |
| (a hold of 0.35 s) | 3.5 | 8.0 | 5.1 | 0.8 |

A real node needs the rest of its second to check and save, so the hold is 0.5 s. In `flood`, with that hold, nodes with up to 200 payments a second kept all, and the one with 400 kept 83%. Before, the one with 115 kept 45% on that seed.

`uploads-2x` is decided by the standing queue. These are seeds 702 and 43:

| standing lag, s | deviations of room for chance | thousands taken | slowest, s |
| --- | --- | --- | --- |
| 0.3 | 6 | 221, 215 | 10.6, 8.1 |
| 0.15 | 6 | 214, 205 | 9.4, 8.3 |
| 0.05 | 6 | 205, 200 | 8.3, 7.0 |
| 0.15 | 3 | 195, 194 | 8.0, 7.2 |

We kept 0.2 s and 3. With a shorter lag the unit tests' network oscillates, since a lag under 0.1 s is reported as none.

## Results

*Late* is `unexcused.over_10s`. Signing is left out. Seed 801 is from before the last change to the standing queue, which was made because of it. The machine was too busy for more.

| overload | seeds | thousands taken | late | slowest, s | late before |
| --- | --- | --- | --- | --- | --- |
| `home-10x` | 811 to 813 | 73 to 74 | 0 | 2.0, 1.6, 2.0 | 10,236 to 13,978 |
| `flood` | 801, 811 | 118, 120 | 0 | 0.8, 1.0 | 0 to 12,487 |
| `home-2x` | 801 | 120 | 0 | 4.0 | 0 |
| `cpu-10x` | 801 | 72 | 0 | 5.8 | 0 |
| `uploads-2x` | 801 | 199 | 2 | 10.7 | 0 to 21 |
| `uploads-10x` | 801 | 112 | 15 | 10.4 | 11,475 to 23,379, in half the time |

On seed 801 nobody was refused in `longer-route`, `near` or `stalls`, nor in a step to 30,000 a second on lines that carry it. Nor was anybody on seed 702 of `longer-route`, which had 0.4% refused. All of those had come at the load's start, and not on the longer route.

### Further seeds

These are seeds 811 and 812, again without signing. The middle column is from before the last change to the standing queue. `e0e8e46d` has that change, and also serves slow nodes oldest first.

| | before | the slow start | `e0e8e46d` |
| --- | --- | --- | --- |
| `cpu-2x`, late and slowest | 0 and 6.2 s; 0 and 4.3 s | 0 and 8.8 s; 0 and 7.2 s | 146 and 11.8 s; 0 and 10.0 s |
| `cpu-10x`, the same | | 0 and 6.5 s, twice | 19 and 11.1 s; 0 and 9.8 s |
| `home-2x`, slowest on 811 | 3.3 s | 8.7 s | 8.6 s |
| `longer-route`, refused | 0.11% and 0 | 0.88% and 0 | 1.9% and 0 |
| `longer-route`, late | 0 and 0 | 0 and 56 | 0 and 57 |

So the hold costs margin at twice the capacity, and does not cure `longer-route`. With signing, which changes the dice, `cpu-2x` had 3,952 late on seed 811 at `e0e8e46d`, and `longer-route` refused nobody on four seeds.
At that commit `near`, `stalls` and `heal-at-the-peak` refused nobody on either seed, and `flood` had none late.

## Quiet wallets

A flood's lag now stays short, and the windows alone protect quiet wallets from it. So their fixed allowance ends at a lag of 0.7 s, and not 4. Wallets that go on as before keep theirs.

| `overload-by-quiet-wallets`, seed 1 | late | slowest, s |
| --- | --- | --- |
| [before](bugs/left-open-in-overload.md#quiet-wallets) | 74,255 | 24.2 |
| cut at 1 s | 15 | 11.6 |
| cut at 0.7 s, with 8 s of load | 11 | 10.6 |
| cut at 0.5 s, with 8 s of load | 18 | 10.6 |

The price is that a quiet wallet that begins during a rush can be refused, if its node and most peers lag by 0.7 s.

## Real nodes

Five nodes and the lab shared three busy cores, with `capacity network`. Each row is one run of 6 to 10 s, just before the last change to the standing queue.

| offered a second | taken a second | slowest to a pool, s | slowest answer, s |
| --- | --- | --- | --- |
| 5,000 | 5,000 | 1.8 | 0.34 |
| 12,000 | 6,014 | 3.6 | 0.62 |
| 30,000 | 5,306 | 3.2 | 0.75 |
| 60,000 | 6,124 | 6.6 | 1.11 |

None was late. The last run fails all the same, since blocks made 4% of its deliveries.

One node took a step to 14,000 a second whole in both runs, and without the hold in one of two. Steps to 16,000 and 20,000 were near its limit, and had 4 to 47% refused. `96436352` took 20,000 whole, in one run.
A hold now ends sooner when many batches wait. After that, 16,000 were taken whole, and 8% of 20,000 were refused, in one run each.
The machine's load was too uneven to say how much of that is the hold's. But a node with little to spare works off half a second of backlog slowly, and has that much less for a stall.

## Spies

[spies.toml](../scenarios/overload/spies.toml) has 1,035 senders, with about 31 payments each. These are seed 901, shortly before the final rules.

| | hit rate | precision |
| --- | --- | --- |
| overloaded | 12.3% | 22.4%, within 20.0 to 25.1% |
| the same load, with uploads to spare | 10.6% | 10.6% |

So an overload breaks the fifth promise. We think that a payment then takes longer than its sender waits, so that most senders also use their second hop. Two chances in ten are 19%. That is not confirmed.

## Wrong guesses

- **The hold alone would do.** It began too late, and the window then took the first burst for cleared, and let in a second.
- **A hold can't cause a refusal.** It slowed the window's growth, so a stall two seconds after a step got thousands refused in the unit tests' network. A window that is in the way now grows by the rate of the last quarter second. Pacing the held payments did not help.
- **That quick rate could always count.** A wallet that posts one batch a second then seems three times as busy, and is never refused.

## What remains

[A later page](standing-lag.md) traces the first of these.

- **A few payments are still late where public uploads are full.** In the one that we traced, the fluff began at a node whose upload had no room for it. It took 6 s to get further. The lag is a median, and does not show such a node.
  Seed 702 of `uploads-2x` had 94 late before the last change to the standing queue. At `e0e8e46d`, which also serves slow nodes oldest first, it had 6,425, with a median of 4.8 s.
- **A home node can still drop an honest pusher,** if that takes over 5 s to read that it should stop, and pushes a megabyte meanwhile. It showed once, with a floor above what the network carries: `cpu-2x --seed 8 --set protocol.overload_per_second=7000`.
- **At twice what home lines carry, the first refusal now comes after 1.8 s,** and it came within one. By then 1.5 s of work too much is in. The first probe is too small to cause a lag, so the window grows.
- **`short-of-cpu` is still late,** for 4,290 payments on its own seed.
