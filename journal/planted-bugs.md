# Planted bugs: can the checks fail?

A check that has never failed may be unable to. So seven bugs were planted in turn, the first of them in two places,
and every check was run on each. The patches and their testnet scenarios are in [tests/planted](../tests/planted).
`scripts/plant-bug [NAME]` applies one to a scratch copy and runs its scenario, with the bug and without.

| bug | swarm, seeds 1..300 that fail | testnet, 12 to 14 nodes | unit tests that fail | `tests/process` | `tests/promises` |
| --- | --- | --- | --- | --- | --- |
| none | 0 | no violation in any of the five | 0 | 0 of 144 | 0 of 92 |
| `early-ack`: the relay acknowledges before the sync | 1 | `restarts`: 5 lost | 4, as `Admission.NothingIsAcknowledgedOrSentBeforeTheSync…` | 6 | 4 |
| `no-sync`: the store reports a sync that it skipped | **0** | `restarts`: 467 lost | 4, as `Outbox.NothingIsAcknowledgedBeforeItsSync…` | 6 | 7 |
| `forget-outbox` on restart | 37 | `restarts`: 281 lost | 4, as `Leaks.AfterARestart…` | 18 | 5 |
| `deliver-twice` after a restart | **0** | `restarts`: 15,537 duplicate | 36, as `PoolModel.*` | 24 | 5 |
| `unsigned-stems`: no signature check | 35 | `flooders`: 2,368 invalid | 6, as `HostilePeer.IsDroppedForWhatIsInvalid…` | 3 | 10 |
| `silent-drop` when full | 26 | `full`: 1,939 lost | 1, `Admission.WalletsAreRefused…` | 1 | 1 |
| `no-catch-up` after a heal | 64 | `heal`: 347 lost | 4, as `CatchUp.JoinsTwoSides…` | 1 | 1 |
| `trust-echoes`: an echo ends the relaying | 31 | `echoes`: 74 lost | 10, as `Leaks.AnEchoFromOnePeer…` | 1 | 3 |

Each figure is from one run, on an overloaded machine. The testnet's counts vary: an earlier run lost 966 to `no-sync`.
Three more, for the chain, are in [stand-in-chain.md](stand-in-chain.md), and two for `covered_for_ms` in [judging-unpaid-sales.md](judging-unpaid-sales.md).

## What this showed

- **The swarm is blind to the store**, which the simulator replaces with a model. Those two bugs rest on the other four checks.
- **An early acknowledgement is the hardest to see from outside**, since the power must fail in the few milliseconds before
  the sync. One seed in 300 does that, and cutting every node's power twice at 400 tx/s lost 5 payments in one run and 6 in another. The tests
  that hold a sync up find it every time.
- **That scenario was too weak to rely on.** Later `scripts/plant-bug early-ack` lost nothing twice running. It was chance, not a
  blind check: of ten more runs, four lost one payment each and six lost none. At 400 tx/s, two windows of a 4 ms sync hold
  about three payments at best. `restarts.toml` now cuts the power six times at 1,500 tx/s. Seven runs of seven caught the bug,
  with 24, 26, 28, 32, 35, 49 and 55 lost, and four without it broke nothing, one of them on two cores. One run each of the
  others gave 9,741 lost for `no-sync`, 9,608 lost for `forget-outbox` and 12,624 duplicates for `deliver-twice`.
  The load average was 12 to 17, on 32 cores. The table's `restarts` figures are from the old scenario.
- **The testnet missed `trust-echoes` at first**: with half the public nodes black holes that echo, nothing was lost. They hand the
  echoed body over when asked, so the sender got back what it had just thrown away. A withholder may now echo too, and
  never hands it over. The swarm draws such withholders, and `echoes.toml` has them.
- **A plant can be too narrow.** The first `trust-echoes` believed only offers by full id, and passed `tests/process` and
  `tests/promises`, whose attacker offers short ids. The table has the one that believes both.
- `unsigned-stems` made the swarm abort without naming a seed. It is now that seed's `invalid`.
- Its testnet did not start at all, even without the bug: see [bugs/first-bugs.md](bugs/first-bugs.md). With the bug it still failed in one run of two,
  and later in every run: junk got into pools before time 0, and the network never settled. The patch has been [remade](#four-plants-were-remade).

Three more are for the searching peer to find: [traitors.md](traitors.md). They replace `link-owns-request` and `scan-parked-offers`.

## The last run of all 19

Each was run with `scripts/plant-bug`, on a busy machine. Without its bug, no scenario had a violation of that kind, and the same programs broke no limit.
The four that are marked ran with their remade patches.

| bug | commit | caught by | with |
| --- | --- | --- | --- |
| `early-ack` | `24444aa3` | `restarts.toml` | 19 `lost` |
| `no-sync` | `24444aa3` | `restarts.toml` | 10,166 `lost` |
| `forget-outbox` | `24444aa3` | `restarts.toml` | 3,552 `lost` |
| `deliver-twice` | `24444aa3` | `restarts.toml` | 112,389 `duplicate` |
| `unsigned-stems`, remade | `b138ab55` | `flooders.toml` | 554, 703 and 848 `invalid`, in three runs |
| `silent-drop` | `24444aa3` | `full.toml` | 2,001 `lost` |
| `no-catch-up` | `24444aa3` | `heal.toml` | 186 `lost` |
| `trust-echoes` | `24444aa3` | `echoes.toml` | 105 `lost` |
| `never-settle` | `24444aa3` | `cheats.toml` | 100 `duplicate` |
| `third-spend` | `24444aa3` | `cheats.toml` | 1,495 `invalid` |
| `blame-early-news` | `24444aa3` | `cheats.toml` | 15 `invalid` |
| `limits-hide-rivals`, remade | `b138ab55` | `rivals.toml` | 11 `silent_rival` |
| `skip-missed-sales` | `24444aa3` | `sales.toml` | 44 `missed_sale` |
| `stay-replaced` | `24444aa3` | `sales.toml` | 783 `stale_answer` |
| `watch-through-freezes`, remade | `b138ab55` | `freezes.toml` | 31 `unpaid_sale` |
| `forget-set-aside`, remade | `b138ab55` | `aside.toml` | 684 `unpaid_sale` |
| `renew-claims` | `a6d538a3` | the search | program 527 |
| `wait-for-every-round` | `a6d538a3` | the search | program 11 |
| `unbudgeted-upload` | `a6d538a3` | the search | program 8 |

## Four plants were remade

At `24444aa3` three bugs were not caught, and `unsigned-stems` gave no verdict. Either the judge had gone blind, or another defence hid each bug.
So the defences were switched off one at a time, and the shops' events were read. In all three it was a defence, and the judge has not been changed.

**`limits-hide-rivals`.** Two other rules end the cover, and either is enough. The pool takes a rival to a covered payment even beyond the payer's limits
(`would_be_shown`). And a node remembers a rival that it turns away (`HeardSpends`). The patch now removes both. This is seed 1 in the simulator, where the partition heals at 12 s:

| removed | the last cover beside a covered rival ends at | `silent_rival` |
| --- | --- | --- |
| nothing | 16.1 s | 0 |
| the old patch's line | 16.1 s | 0 |
| that, and `would_be_shown` | 15.6 s | 0 |
| that, and `HeardSpends` | 19.5 s | 0 |
| all three | 47.7 s, the end of the run | 12 |
| only the two other rules, seeds 2 to 5 | not read | 0 |

Both rules are older than `3fb37f5`. The old patch gives no `silent_rival` there either, in five simulated seeds. It gives `third_spend` at both commits, which the script does not count.

**`watch-through-freezes`.** Since `26e6f087` a count also needs most peers to vouch for the payment. With the old patch, no thawed real node gave a count for a payment that had a rival.
Without vouching too, all three gave counts of over 10 s in their first answers. Removing vouching alone gave no violation. The simulator still caught the old patch, with 23,
since it asks at the very moment of waking. So the watch is still needed.

**`forget-set-aside`.** Since `26e6f087` a node also tells its peers to doubt a payer whose spend it has set aside. With the old patch, payments were wrongly covered, and the judge said so:
684 `covered_beside_rival` in the simulator. But their counts stayed at 0, so no sale was unpaid. Without that doubt, the same run has 684 `unpaid_sale`. Removing the doubt alone gave no violation.

**`unsigned-stems`** now waits for the first payment, so that the network can settle. The flooders that send bad signatures have been dropped by then, so `flooders.toml` now restarts
half of the nodes, which gives them new links. The patch also acts only in the `larkspur` program, since the spies' rehearsal aborts when a simulated node takes junk. So the swarm no longer sees this plant.

A patch that still applies may no longer be a bug. After adding a defence, run the plants that it could hide.
