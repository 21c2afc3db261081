# Steps and pledges in the lab

[Pledges](pledges.md) rest on what makers put in their blocks. The stand-in chain had no makers: it read one pool, and took the first spend that it saw.
It had to keep a maker's rules without making the test empty. [docs/stand-in-chain.md](../docs/stand-in-chain.md) has the result.

## Choices

| problem | options | choice |
| --- | --- | --- |
| Who keeps a pledge | The chain could read what shops were told, but then no bug in a maker would show. It could build every block from a draft, but a draft stops at a skipped nonce, and would list 35 s of waiting payments every block. | Only cheats' payments need a draft. Honest ones have no rival, and are confirmed from the pools as before. |
| `confirms_after` against expiry | Confirming pledges at once would let blocks stand in for the relay. Confirming all that is about to expire would hide a maker that signs too late. | A payment goes into a block of its last 90 s only if the chain knew of it before. That is the least that the rules demand. |
| "Never confirmed" in a run of a minute | Waiting for the expiry would take 20 minutes a seed. | A sale is also unpaid once a later draft could not take it. |
| A fork's draft | The maker would need a step back, and then a step forward, which the record of who heard what does not have. | A fork's first block takes no cheat's payment. The next one does. |
| When a newcomer builds | The first design asked only for a confirmed `complete` draft. A fork could drop that block. | Final blocks must have settled the draft. |
| One slow pool | The chain followed one node, and replaced what that lacked for 35 s. One run passed over 303,038 payments. | It follows three, and two must have lacked the payment. |

## What it found

- **Makers with megabytes of room left half of all sales unpledged.** They signed only what paid the suggested fee. The estimator assumes blocks of 16 KiB until it has seen larger ones, so 20 KB of backlog raised it.
  At 10 payments a second and `confirms_after = 35`, 53.5% were pledged, with a median of 34 s. A maker now ignores fees while the whole pool fits in its block. We first suspected the flood of sheets, since the run had a partition.
- **A payment made in the first 10 s of a spike is pledged at the old fee,** and can't be bumped. That is as designed, and it is in the next block.
- **A maker that rejoined after a restart held some payers up until their block.** It did not sign what the others had pledged without it, and so could not sign those payers' later nonces. It now signs those too.

## Can the judge fail?

Each weakening was planted in the real code behind a switch, and run in the simulator on seeds 1 to 3. Without one, the same runs had no violation. `scripts/plant-bug NAME` has each of the first seven as a patch.

| weakening | unpaid sales |
| --- | --- |
| `pledge-by-majority` | 73, 42, 67 |
| `pledge-unfunded` | 29, 48, 39 |
| `pledge-near-expiry` | 12, 9, 7 |
| `forget-marks` at a restart | 8, 8, 8 |
| `unmark-at-confirmation` | 18, 5, **0** |
| `newcomer-builds` | 9, 1, 7 |
| `build-unmarked` | **0, 0, 0** on pledges.toml, whose rivals wait too long; 78, 39, 76 on drafts.toml |
| A maker's own pledge of the earlier nonce is enough | **0, 0, 0** |

The last needs two makers that disagree on two nonces, and blocks that take one from each. No cheat of the lab does that.
Nor can it stage three more. The lab's `BYTES` cover every payment, its roster never goes back with a fork, and no adversary replays an old roster's sheets.
So each of these four has [a story](../tests/blocks/cheats_test.cpp) on real relays, and a patch. [The search](../tests/watch/pledge_rules_test.cpp) has such cases too.

`scripts/plant-bug` then caught all eleven, each with no unpaid sale without its patch.

| patch | caught by | unpaid sales |
| --- | --- | --- |
| `pledge-by-majority`, `pledge-unfunded`, `pledge-near-expiry` | pledges.toml | 97, 51, 12 |
| `forget-marks`, `unmark-at-confirmation`, `newcomer-builds` | pledges.toml | 8, 18, 21 |
| `build-unmarked` | drafts.toml | 78 |
| `pledge-after-own-pledge`, `pledge-beyond-a-block`, `pledge-under-any-roster`, `leave-before-final` | their stories | 1, 6, 1, 1 |

Of the 18 other patches, it caught twelve on real nodes. One of those, `skip-missed-sales`, first went uncaught, since shops get their sales from a step and not from the pool. It was remade, and then made 10 `missed_sale`.
It was stopped for want of cores before `third-spend`, `blame-early-news`, `no-catch-up` and the three for the search. `watch-through-freezes` can make no unpaid sale now. It is for the checks in tests/promises, and was not run.

## Figures

The machine was busy with other work throughout. Every run has three makers, the world's latencies and a block every 2 s. Times are from the wallet's first try.

| run | pledged | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| scenarios/till.toml on 30 real nodes, 400 a second, seeds 101 to 105 | 100% | 0.62 to 1.03 s | 1.06 to 1.99 s | 4.7 s |
| The same on 6 real nodes at 10,000 a second, with **four cores for all** | 100% of those acknowledged | 3.2 s | 6.4 s | 7.1 s |
| Simulated normal.toml, 1,400 nodes, fresh keys, seed 211 | 100% | 0.71 s | 1.08 s | 1.38 s |
| Simulated spike.toml, 200 nodes, fresh keys, seed 212 | 100% | 0.65 s | 0.97 s | 1.38 s |

The run at 10,000 a second was short of cores, and refused a fifth of its payments. So it shows that pledges keep up with the relay, and not how fast they can be.

**An absent maker.** Sixty simulated nodes took 50 payments a second for a minute, and one maker failed at 11 s. Each row has three seeds. The wait is that of the sales made just after the fault.

| fault | p99 | longest wait |
| --- | --- | --- |
| none | 0.9 to 1.1 s | 1.3 s |
| A restart of 1 s, so it stays on the roster | 1.1 to 1.4 s | 2.4 s |
| Crashed or wiped for 30 s | 5.2 to 5.3 s | 6.3 s |
| The same, where blocks are final three blocks later | 11.3 s | 12.3 s |
| The same, with a block every 10 s | 9.2 s | 10.3 s |

So the cost is the 5 s that the chain waits, the next block, and the time to finality. These runs still had the fault of the rejoining maker, which left up to 0.17% unpledged.

**Bytes at a home node,** for each byte of payments, in the simulator on till.toml. Seeds 401 to 403 agree to 0.002.

| | messages | with packet headers |
| --- | --- | --- |
| `96436352`, with vouching | 0.941 | 1.074 |
| No shop; it gets no sheet | 0.841 | 0.968 |
| A shop that asked for each sheet | 1.036 | 1.259 |
| A shop, with [pushed sheets](pledges.md#what-changed-in-the-building) | 1.020 | 1.182 |

So a shop moves 21% more than a node without one, or 22% with headers. Against `96436352` that is 8% and 10%.

**Privacy.** On spies.toml with 1,170 nodes, a chain and a shop at every fifth node, the best estimator named 10.3% of senders (seed 213).

**The swarm.** 780 fresh seeds of `swarm --shops --edges` had no unpaid sale among 221,596 pledged payments, of which 42,696 were cheats'. Twenty were excused, since a fork had taken back an earlier nonce.
The first 500 ran before evidence and the old rules for time were deleted, and before the cheat that cancels was added. One of those, 7300464, had late and lost payments in full pools, as it has at `96436352`. [Many more have run since](many-seeds.md).

**A wiped maker.** Seed 91441115 wipes every node at once. Its only maker did notice: it returned with a new key, and signed and drafted nothing. But two honest payments had lost their every copy, and the chain passed over them.
No design can confirm those. So the judge knows that assumption of the promise, and counts such sales. It excuses none whose rival was built.

**Forks.** We first narrowed that excuse to a dropped nonce that another spend had taken. Seeds 92550013 and 92550031 then failed, since the dropped spend had expired before a block could take it again. That is the same assumption, so it counts too.

**Fresh seeds since.** Only 120 more were run, on a machine with four times as much work as cores: 92550000 to 92550079, and 92560000 to 92560039. They had 31,816 pledged payments, and four unpaid, all after such a fork. The first 80 showed that rule's gap, so they are not fresh for it.
Seed 92550037 has a `silent_rival` at a node with a wrong clock, as it has at `b9bb2ddb`. That was [W56](wrong-answers.md), and is cured.
