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
- Its testnet did not start at all, even without the bug: see [bugs.md](bugs.md). With the bug it still may not (one run of two):
  junk gets into pools before time 0, and the network never settles. The lab then fails without a result, and the script
  says `NO VERDICT`.

At `59a6007`, `scripts/plant-bug unsigned-stems` gives no verdict: the patched nodes pass on the flooders' junk and drop each other, so the network never settles. The run fails, but not as `invalid`.

Three more are for the searching peer to find: [traitors.md](traitors.md). They replace `link-owns-request` and `scan-parked-offers`.
