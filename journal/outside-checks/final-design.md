# The final design, at `bb874170`

This is a model's check, by one that wrote none of the code. The promises are from the brief, [the list](../../tests/promises/LIST.md), the contract and the manual. It aimed at what had changed since `af0fb78d`.

**It found one new wrong answer at `51aac27c`, which is cured.** At `bb874170` it saw no loss, no wrong answer and no late payment. Answers to wallets were slow in one overload, which is not settled.

## Method

No recorder of the repository has a large ledger, so one was written on [lib.py](../../tests/soak/lib.py). It and the two sets of stories below are not in the repository.

Each network had six nodes, three of them makers, and 1.3 to 3 million accounts. In one, half of the nodes had too little memory to hold them. Every block came from a maker's draft, and forks dropped up to three.
Blocks also changed up to 4,000 other accounts, passed over nonces whose payments were arriving, and held a forgery. Some brought 6,000 or 12,000 payments that no node had seen.
Wallets offered 400 to 2,000 payments a second. Two fifths were behind a missing nonce, so only the relay could bring them. Others were forged, unfunded, spent, or a cheat's rivals.

Nodes were killed, paused, cut off, left without blocks, wiped and restored, and lost power. Some were killed in a step or a snapshot, or again within a second of a start.
Each answer was held against the blocks that its node could have had at that moment.

The checks can fail. The recorder caught a planted balance and a planted missing sale. At `af0fb78d` it showed the wrong `unfunded` after a first snapshot, open entries whose nonces were spent, and payments missing at wiped nodes.

## The promises

Six networks ran, on seeds 992001 to 992006, with 507,967 acknowledged payments, 100 faults, 67 forks and 72 snapshots.

| to | promise | result |
| --- | --- | --- |
| Wallets | What is acknowledged reaches every node. | Held. 2,828 were not demanded: no maker had them, and their node lost its disk within 10 s, or had a fault then and lost it later. |
| | It does so within 10 s, or 30 s after a fault. | Held. The slowest of 585,244 deliveries between nodes with no recent fault took 4.6 s. |
| | Nothing invalid is taken, and nothing valid is refused for good. | Held, with 10,857 forgeries. |
| | An answer comes within a second. | The slowest took 0.87 s, less the recorder's own stalls. Three networks did not measure those, and had up to 3.2 s. See also the second find. |
| | A state is true, and `final` comes neither early nor never. | Held, in 180,760 lookups. |
| | An account is as the node's block says, also while the ledger loads. | Held, in 137,619 answers. 18,203 came within 1.5 s of a start. |
| | What a repeat acknowledges after a power cut has two copies. | Held in 40 stories, each of which then ruined one copy. `af0fb78d` lost 734 of 10,287. |
| | A new disk's first block lets nothing out of date in. | Held for five clocks and two ages of block. `af0fb78d` failed twice. The [known case](../../docs/known-issues.md#clocks-that-are-minutes-apart) was not tried. |
| Shops | No pledged sale is unpaid. | Held for 55,718 pledged payments, 963 of them by cheats. |
| | Each sale is `seen` once, its last event is true, and only a lost disk gives a gap. | Held for 54,041 sales, at all six nodes. |
| | `watching` needs a step since the start. | Held. |
| Pool readers | No id comes twice in a log, and only a lost disk begins a new one. No open entry is forged or has a spent nonce. | Held. |
| Chains | A step is whole or absent, and a `200` survives. A block could confirm each draft. | Held. 135 steps came within 1.5 s of a start, and 44 of those were forks. |
| Operators | A network upgrades from `af0fb78d` under load, and its folders open whole. | Held for 20 nodes. One still had an open entry with a spent nonce before its upgrade, which is that build's bug. |
| Senders | Spies name under 20%. | 14.1, 12.7, 9.5 and 9.5% with black holes, and a precision of 14.1% at most. With rolling restarts, 12.8% and 16.0%. Each run had 200 to 306 senders, too few for the lab to judge. |

These held too. Each testnet's drain was too short to give every payment its 30 s, but none took over 10.

```sh
export LARKSPUR_OLD=../af0fb78d/build/larkspur
python3 -m tests.soak.verdicts forks 992011
python3 -m tests.soak.processor 992012          # 331 paid orders
python3 -m tests.soak.rolling 992042            # 36,207 payments
python3 tests/soak/timed.py failures 992071     # 22,215 payments, the slowest in 6.0 s
python3 tests/process/pledge_soak.py 992041 992041 60
python3 -m tests.promises shops-mayhem quiet --seed 992051 --public 5 --home 4 --rate 200
python3 -m tests.promises blackouts --seed 992052 --public 5 --home 4 --rate 400
python3 -m pytest tests/process/test_senders_stay_hidden.py
build/larkspur-lab capacity network --rate 20000 --seconds 25
for n in 1 2 3 4; do
  build/larkspur-lab testnet scenarios/black-holes.toml --seed 99203$n --set network.public=60 --set network.home=300 --set drain=12
done
build/larkspur-lab testnet scenarios/rolling-restarts.toml --seed 992035 --set network.public=60 --set network.home=240 \
  --set load.senders=200 --set load.rate=30 --set load.seconds=60 --set drain=15
```

## Finds

1. **`replaced` was called `final`, and a fork then undid it.** A block passes over a pooled payment's nonce. One step then forks to a branch that does so at a greater height, and the node kept the dropped block's.
   It showed 26 times in five records at `51aac27c`, and not at `af0fb78d`. `2e9d597f` cures it. Of 48 checks by steps and by small and large snapshots, with and without restarts, 7 failed before and none at `bb874170`.
2. **Wallets waited up to 21 s at 20,000 payments a second**, each in a request of its own, with a crash and a pause among five nodes. The nodes and the lab shared six cores, and the lab warned of overload. On eight it was 11 s, and `af0fb78d` took 17 s on six.
   None was lost or refused, and each then reached every node within 5 s. At 10,000 a second every promise held.
   The lab opens 256 connections to a node and queues the rest, so the wait may be all its own. That was not traced.

Smaller things:

- 630 nodes on three busy cores were late and missed 48 deadlines of 30 s, at `51aac27c`. Spies then named 18.6%. The same seed on twelve cores kept every promise, with 9.3%.
- `verdicts forks 991011 --doctor` missed the damage `no-gap`, as in [the last check](speed-and-fleets.md). That record had no violation.

## Not checked

Release `96436352`, of which no program was at hand. Ledgers over 3 million accounts, absences of minutes, and the expiry of marks. Full pools and disks, thin lines, Tor, drains and reloads.
Privacy with 1,000 senders, in a partition or in an overload. The folders were in memory, and power cuts were the tests' own. No run shows that the heap was gathered, or that a question came before a load had ended, though both were aimed at.
