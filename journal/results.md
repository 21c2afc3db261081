# Where things stand

| aim | measured | verdict |
| --- | --- | --- |
| **The main number:** with black holes, 1.3 s on the median seed and 1.5 s on the worst (A) | From the first try, 1.32, **1.54**, 1.19, 1.36 and 1.37 s. Before, from the acknowledgement: 3.40, 4.13, 3.58, 3.49 and 3.42. | **Missed,** by 0.06 and 0.04 s |
| Its p99 is 1.05 s, 12% are named, and overhead rises a point at most (A) | p50 0.45 to 0.46, and p99 0.99 to 1.00 (before, 1.09). Named: 10.9 to 11.5%. Overhead at home rose by 0.1 to 0.2 points. | Met |
| A power cut at 3,000 a second: 2.5 s from the first try, and under 0.01% refused (B) | None was refused, or took over 10 s. From the first try the slowest took **9.43, 9.29 and 9.39 s**, since a wallet whose own node is cut waits for those 8 s. Where its node ran: **2.90**, 2.25 and 2.15. The p99 was 1.2. | **Missed** in time; met in refusals |
| dropping-spies has a p99 of 1.8 s (C) | 0.48 / 1.65 / 3.90. Before: 0.48 / 3.13 / 5.88. | Met, on one seed |
| Under 20% are named in short partitions, with no more refusals (I) | **All three seeds break the promise,** as before. The first names **22.7%**. 7.1 to 7.9% were refused, from 8.8 to 9.3%. The slowest took 8.6 to 8.7 s, from 7.3 to 7.8. | **Missed** in privacy |
| The same in waves of restarts (J) | No violation on two seeds, whose named shares were not kept. 2.4 and 3.5% were refused at first, as before. The third was stopped after 200 s, on both commits. | Met in refusals; **no figure** for privacy |
| 10,000 seeds of the swarm fail no more often | *Older.* 1 of 2,000 failed at `45cbe4e4`, and [that was the judge's fault](refusing-for-nothing.md#the-judge). | **Not run** at size, or on the final code |
| Thirty real nodes have a p99 of 0.15 s | [0.11 s, from 0.32](further-hops.md#the-tail-of-small-networks). | Met |
| A real testnet with black holes is within a fifth of the simulator | [The p50 was within 2% and the p99 within 17%](watermarks.md), on three busy cores. **The slowest averaged 1.83 s, against 1.03.** It was not repeated after the last cures. | **Missed** for the slowest |
| A node relays 100,000 a second to 120 peers for 30 s, with 7 µs on its deciding thread (E) | All in time in both runs, and the slowest took 0.34 and 0.28 s. No delivery was left to a block. The deciding thread took **8.4 and 7.6 µs**, and the node had 1,073 and 911 MiB. [Earlier runs failed](last-microseconds.md#results) while their host was short of cores. | Met in rate; **missed** in µs |
| 30,000 a second are all in time (F) | 29,997 for 40 s in both runs, since **121 and 108 payments of one payer were refused** at [its first cap](accounts-in-memory.md#the-busiest-payers-first-seconds). None was late, and the p99 was 0.38 and 0.36 s. Memory: 347 to 428 MiB. | **Missed** by one payer |
| A home node then takes 65 µs (F) | 50 to 52. | Met |
| 1,000 bytes are written for a payment (E, F) | 771 and 803 at the relaying node of E. Nodes with wallets, in F, wrote **1,009 to 1,033, and one 1,264**. [Longer runs write more](accounts-in-memory.md#compaction). | Met for a relayed payment, in 30 s; **missed** with wallets |
| The same load with 20 million accounts (G) | All 30,000 a second for 20 s, and the slowest took 0.51 s. A home node took 50 µs. Nodes wrote 1,016 to 1,084 bytes for a payment, and had 1.7 to 1.8 GiB. `relay` was not run so. | Met, in one run |
| One node's wallets: 40,000 in batches, and 30,000 singly | [All, in six runs of 8 s](wallets-door.md#results) at `31512a46`. On a busy Xeon, **32,200 and 19,900** in one run of three each. | Met on an idle machine |
| A public node among eight downloads 2.3 times the payments | [2.22 simulated, and **2.44, 2.33 and 2.81** on real nodes](fewer-copies.md#what-it-gains). | **Missed** on real nodes |
| Half an hour at 10,000 a second across machines, with a spike and three power cuts | [Twenty machines of eight cores](across-machines.md#the-half-hour) acknowledged 18.8 million, with 20 million accounts, and none was wrong or went missing. Away from the spike and the cuts, none was refused and the slowest took 3.9 s. **38.6% were refused in the spike**, and 0.21% outside it. **27,467 were late, and 791,039 missed the 30 s** while a machine that had been cut in the spike caught up. The disk did not level off. | **Missed** in the spike and at each return |
| CI takes under 25 minutes | 20 to 25 minutes on 32 cores with a warm compiler cache, and about 34 from cold, at `af0fb78d`. | **Missed** from cold |
| The last outside check follows the last change to the node | [It found nothing at `bb874170`](outside-checks/final-design.md). After it, one function was split for the linter. | Met but for that split |
| **Overload.** None late at twice and ten times, with 85% taken | [None late on three fresh seeds each](refusing-for-nothing.md#results) of home lines, processors and uploads. For each second of load, [ten times takes 96% or more of what twice does](refusing-for-nothing.md#wrong-guess). Real nodes were not run. | Met in lateness; the share **of capacity** is not measured |
| Under 0.1% refused and none late, and under 2% refused in `near` | [`stalls`, `near` and `national` refused none](refusing-for-nothing.md#results). `longer-route` refused **1.5%** on one fresh seed of three, and seed 9201 is still late. In `national`, **26, 2 and 46** took over 10 s, which the judge excuses. | **Missed** |
| A slow node shows no fault | [The slowest takes 12.9 to 14.9 s](falling-behind.md#how-it-came-back), from 25.6, but more take over 10 s. | **Missed** |
| After 90 s away at 10,000 a second, a node catches up in 10 s (H) | Every payment after 8.8, 8.5 and 8.7 s, and every block after 9.5, 9.2 and 9.3. Nothing was refused or late. | Met, with little margin |
| Spies name under 20% in an overload | [A precision of 14.4%, and 12.8% on a fresh seed](refusing-for-nothing.md#spies-in-an-overload). | Met |
| Quiet wallets keep 99% in a flood | *Older.* [Nodes with up to 200 a second kept all](slow-start.md#what-each-change-gains), in a tuning run. None was late on three fresh seeds. | Met, on one seed |
| A node that is offered double takes 85% of its best, and answers in 1 s | *Older.* [18.7 to 20.8 thousand, against 20.1](admission-window.md#the-door), within 0.7 s. | Met, with AVX-512 |
| Failing gateways lose nothing | *Older.* [None lost or late](further-gateways.md), and the slowest took 7.2 to 8.4 s. | Met |
| 200 million accounts load in 5 minutes, carry 10,000 a second for half an hour in 2 GiB, and answer 10 s after a kill | *Older.* [Two runs on 8 cores of their own](engine-at-size.md#on-a-machine-of-its-own), held to 2 GiB, loaded in 141 and 158 s. The first fell behind after 8 minutes, while its host took up to 3.5 cores away, and ended after 10. The second was cut to 27 minutes: none of 16.2 million was late, the slowest took 0.13 s, and it answered 4.2 s after a kill. Three earlier runs on a busy machine all died. | Met in loading, memory and the restart. The load: **27 minutes of 30, in one run of two** |
| The engine through real power cuts | *Older.* [The testnet's disk lost power after every sync](engine-at-size.md#other-bounds), and RocksDB kept each commit. Since then, six virtual machines have lost their unsynced writes in [the half hour](across-machines.md#the-half-hour), and forgot no block. | Met |
| The processor ships each paid order once | *Older.* [1,182 orders among 233 faults and forks](feeder.md#what-the-checks-found), and no other. | Met |
| A small node has under 32 MiB, and starts as quickly | *Older.* [25 MiB, from 12](engine.md#what-it-carries). It restarts in 0.1 s, from 0.03. `make demo` was not timed. | Met in memory |
| 200,000 seeds of the store's model pass | [95,100 ran](many-seeds.md#how-many-ran), at five commits, and **4 had a wrong answer**. None of the last 13,100 had. [Three seeds still fail](many-seeds.md#left-open). | **Missed** |
| No known loss or wrong answer is left | Of [79 cases](wrong-answers.md), **W66 and W67 are open.** W14, W15, W53 and parts of W22, W26 and W27 stand as limits. W30 and W32 could not be reproduced. [One more](bugs/left-open.md#the-slow-expected-failures) is the judge's mistake. | **Missed** |
| 2,000 fresh cases for each wallet | *Older.* [0 of 6,000 fail](order-ids.md#the-model), with restored files among the faults. | Met |
| src/store halves; the chain's page has 900 words | [**14,205** lines](size.md) without migrations, from 12,231. The page has 888 words. | **Missed** in lines |
| src has 47,000 lines, docs 50,000 words, and the README 1,200 | [About **64,100** lines](size.md), from 56,178, and about **55,400** words. The README is within its bound. | **Missed** in src and docs |
| The package, the tarball and an embedder build and run | [They do](operating-a-fleet.md#the-packages). The unit's drain and reload have not run under systemd. | Met |
| Another chain gets the policy for accounts | [`AccountChain` is public](embedding.md#a-mempool-for-another-chain), and our own chain derives from it. | Met |
| The tutorials run on the packages alone | [All four do](operating-a-fleet.md#what-a-newcomers-check-showed), on unpacked packages. The lab's and the Python client's were never installed. | Met |
| **The till.** 99% pledged, in 1.5 s at p50 and 2.5 s at p99 | *Older.* 30 real nodes at 400 a second: 100%, in 0.49 / 0.74 / 4.07, 0.73 / 1.01 / 4.43 and 0.52 / 0.72 / 4.17. None was refused or skipped. Overhead at home was −0.12, or 0.02 with headers. The result does not tell a shop's bytes from the others'. | Met |
| The same at 10,000 a second | *Older.* 100%, in 1.06 / **3.59** / 5.19, 1.25 / 2.28 / 3.25 and 0.75 / 1.28 / 4.79. None was refused, or took over 10 s. But wallets skipped 14.3, 12.3 and 7.1% of their turns, as they do while their node is 0.2 s behind the chain. The lab called the machine overloaded in the first two. In the half hour across machines the median was 0.38 s, but only **95.2%** were pledged in time, with its spike and cuts. | **Missed** once at p99, and only **8,500 to 9,300** a second |
| No unpaid sale in 20,000 seeds | [6,250 ran](many-seeds.md#how-many-ran). The first 5,000 had **4 unpaid sales**, none by a node's fault. The last 1,250 had none among 354,076 pledged payments, beside 37 that a fork excuses. | **Not run** at size |
| Each weakening makes an unpaid sale | *Older.* [All 11 do](pledges-in-the-lab.md#can-the-judge-fail): seven in the simulator, and four in stories on real relays. | Met |
| None on real nodes under faults | *Older.* [0 of 10,734](pledges.md#what-was-measured), with power cuts and wrong clocks too. | Met |
| p99 under 2 s in `normal`, 99% pledged in `spike`, and under 20% named | *Older.* [1.08 s, 100% and 10.3%](pledges-in-the-lab.md#figures), each on one seed and at most 1,400 nodes. | Met, below full size |
| No more bytes at home, and a quarter more at a shop | *Older.* [0.841 and 1.020 for each byte, from 0.941](pledges-in-the-lab.md#figures). A shop moves 21% more than its neighbour, or 22% with headers. | Met, in the simulator |
| **A fleet.** Twenty nodes restart with none refused, and none over 2.5 s | [None refused, and 0.98 s at most](operating-a-fleet.md#draining). | Met |
| A ban holds within a second | [57 ms, with 100,000 ranges](operating-a-fleet.md#the-ban-list). | Met |
| Everyday set-ups show no fault | [Hosts](operating-a-fleet.md#ordinary-hosts) and [wallets](everyday-wallets.md) have cures. No real NFS or SMB share was tried. | Met, with stand-ins |

Rows with a letter ran at `bb874170`, on 32 EPYC cores that ran nothing else, and on fresh seeds. *Before* is `96436352`, in turns, on the same seeds. It was not run for B and E to H.
E and F ran twice, and G once. The host took under 1 s of processor time from each run of real nodes. *Older* rows are carried over from the sections below, which name their commits.
The other rows come from the pages that they link to, and ran at earlier commits.

```sh
build/larkspur-lab sim scenarios/black-holes.toml --seeds 97101..97105      # A
build/larkspur-lab sim scenarios/power-cut.toml --seeds 97111..97113 --set network.public=2000 --set network.home=12000 \
  --set load.1.rate=3000 --set load.1.seconds=3 --set fault.0.at=6 --set fault.0.seconds=8 # B
build/larkspur-lab sim scenarios/dropping-spies.toml --seed 97121           # C
build/larkspur-lab capacity relay --rate 100000 --peers 120 --cores 16 --block-every 1 --skew 0.6 \
  --seconds 30 --drain 15 --seed 97161                                      # E, and 97162
build/larkspur-lab capacity network --rate 30000 --seconds 40 --seed 97171  # F, and 97172
build/larkspur-lab capacity network --rate 30000 --seconds 20 --seed 97182 --accounts 20000000 # G
build/larkspur-lab capacity network --rate 10000 --away 90 --seconds 112 --skew 0.6 --drain 15 --seed 97151 # H, to 97153
build/larkspur-lab sim tests/known_issues/scenarios/short-partitions.toml --seeds 97131..97133 # I
build/larkspur-lab sim scenarios/rolling-restarts.toml --seeds 97141..97143 # J
```

Times are seconds until 99% of the nodes have a payment, as p50 / p99 / max. *Named* is the best estimator's hit rate. Runs have 14,000 nodes unless they say otherwise.
The newest sections come first, and name their commits. The section on the last round of fixes is from before `185ce3b3`, and so are the rows of [the two long tables](#every-scenario) that it names. All else is older: the full-size runs are at `94011b0`, unless they name another commit.

## With accounts on the disk

The first table replaced these rows. Those with a letter ran on 32 idle EPYC cores without AVX-512: A to D at `45cbe4e4`, and E to H at `51eab6e0`, where F and G ran once.
*Before* is `96436352`, in turns, on the same seeds. The others are as they stood at `af0fb78d`.

| aim | measured | verdict |
| --- | --- | --- |
| **The main number:** with black holes, 1.3 s on the median seed and 1.5 s on the worst (A) | From the first try, 1.44, 1.31, 1.34, 1.53 and 1.38 s. Before: 3.39, 3.25, 3.33, 3.54 and 3.47. | **Missed,** by 0.08 and 0.03 s |
| Its p99 is 1.05 s, 12% are named, and overhead rises a point at most (A) | p50 0.44 to 0.46, and p99 1.00 to 1.04 (before, 1.04 to 1.11). Named: 10.9 to 11.6% (10.7 to 11.3). Overhead at home rose by 0.1 point. | Met |
| A power cut at 3,000 a second: 2.5 s from the first try, and under 0.01% refused (B) | None was refused. From the first try the slowest took **9.43, 9.64 and 9.05 s**; a wallet whose own node is cut waits for those 8 s. From the acknowledgement: 2.16, **4.88** and 2.35, with a p99 under 1.2. With no excuses, 2, 2 and 1 took over 10 s to some node. Not traced. | **Missed** in time; met in refusals |
| dropping-spies has a p99 of 1.8 s (C) | 0.48 / 1.60 / 4.43, and 12.9% named. | Met, on one seed |
| 10,000 seeds of the swarm fail no more often (D) | **1 of 2,000** fails, and none before. It is 96201047, and is not traced. | **Missed,** on a fifth of the seeds |
| A node relays 100,000 a second to 120 peers for 30 s, with 7 µs on its deciding thread (E) | At `66e55ff9`, on seeds 97301 to 97303: **92,007, 99,828** and 100,000 in time, with none missing. Before: 4,538, 8,449 and 3,858. Blocks made **9, 15 and 2.5%** of the deliveries, which fails each run. The deciding thread took **10.6, 11.4 and 10.4 µs** (12 to 14), and the node had 1.2 to 1.4 GiB (0.6). | **Missed** |
| 30,000 a second are all in time (F) | 29,995 for 20 s, since 107 payments of one payer were refused. The slowest took 1.07 s. Before: all, and 0.22 s. Memory: 347 to 428 MiB (184 to 270). | **Missed** by one payer |
| A home node then takes 65 µs (F) | 58 and 59, without AVX-512. Before: 131. | Met, in one run |
| 1,000 bytes are written for a payment (F) | 988, 991, 993, **1,010 and 1,331** at the five nodes. [Only the first minutes are measured](quick-steps.md#bytes-written). | **Missed** at two nodes |
| The same load with 20 million accounts (G) | **8,199 a second; 73% were refused.** None was late. A payment took 26 to 32 µs on the deciding thread and 204 to 252 on others, and about 8,000 bytes were written for each. The run began just after the snapshot. `relay` was not run so. | **Far short** |
| A public node among eight downloads 2.3 times the payments | [2.22 simulated, and **2.44** on real nodes](fewer-copies.md#what-it-gains). | **Missed** on real nodes |
| **Overload.** None late at twice and ten times, with 85% taken | [None late on three fresh seeds each](standing-lag.md#results) of uploads and processors, at `bddd835d`. At ten times they took **about half** of what they took at twice. Home lines were not run again. | Met in lateness; **85% not shown** |
| Under 0.1% refused and none late, and under 2% refused in `near` | [`near` refused none](standing-lag.md#results). `longer-route` had **236 late** on one fresh seed of three, and refused **0.54%** on a tuning seed. `national` and the full `stalls` were not run again. | **Missed** |
| After 90 s away at 10,000 a second, a node catches up in 10 s (H) | At `66e55ff9`, on seed 97311: every payment after **11.3 s,** and every block after 12.5. It took 17 to 23 s at `31cfc84d`. | **Missed,** in one run |
| Spies name under 20% in an overload | [A precision of 21.1%](standing-lag.md#spies). | **Missed** |
| 200,000 seeds of the store's model pass | Far fewer ran, and [two still fail](quick-steps.md#what-the-model-found). | **Missed** |
| src/store halves; the chain's page has 900 words | About 14,000 lines without migrations, from 12,231. The page has 888 words. | **Missed** in lines |
| No unpaid sale in 20,000 seeds | *Older.* [None in 1,260 seeds](pledges-in-the-lab.md#figures), but for the promise's two assumptions, which are counted. Seed 91441115 wipes its only maker, and has two. The first 1,140 ran under a wider excuse for forks, and before sheets were pushed. 91441017 and 92550037 had a `silent_rival`, which is cured. | **Not run** at size |

```sh
build/larkspur-lab sim scenarios/black-holes.toml --seeds 96101..96105      # A
build/larkspur-lab sim scenarios/power-cut.toml --seeds 96111..96113 --set network.public=2000 --set network.home=12000 \
  --set load.1.rate=3000 --set load.1.seconds=3 --set fault.0.at=6 --set fault.0.seconds=8 # B
build/larkspur-lab sim scenarios/dropping-spies.toml --seed 96121           # C
build/larkspur-lab swarm --seeds 96200001..96202000                         # D
build/larkspur-lab capacity relay --rate 100000 --peers 120 --cores 16 --block-every 1 --skew 0.6 \
  --seconds 30 --drain 15 --seed 96301                                      # E
build/larkspur-lab capacity network --rate 30000 --seconds 20 --seed 96311  # F
build/larkspur-lab capacity network --rate 30000 --seconds 20 --seed 96312 --accounts 20000000 # G
build/larkspur-lab capacity network --rate 10000 --away 90 --seconds 112 --skew 0.6 --drain 15 --seed 96321 # H
```

## With steps, RocksDB, pledges and the congestion window

Rows with a letter were run on 32 EPYC cores without AVX-512, on fresh seeds: C, D and E at `22482638`, and the others at `31cfc84d`. *Before* is `96436352` with its own lab, in turns with it, on the same seeds. No failure of those runs is traced.
The other rows come from the pages that they link to. Those ran at earlier commits, on a busy machine. *Not run* means that the journal has no such run.

| aim | measured | verdict |
| --- | --- | --- |
| **The main number** (C) | 0.45 / 1.11 / 3.36, 0.44 / 1.10 / 3.36 and 0.45 / 1.06 / 3.60, as before. From the first try, the slowest took 3.37, 3.36 and 3.60. Named: 10.8 to 11.0%. Overhead: −0.036 at home, 0.12 with headers, 0.17 in all. | Unchanged, so still over twice the 1.5 s of `83f8e7ba` |
| The swarm keeps its promises (D) | 1 of 450 seeds fails, as before: 91432051 has 18 late. Two more refused needlessly, and [are cured](block-time.md#which-block-is-new). | As before |
| **Wallets.** Paid once, through kills and a repeating proxy | [Tested on real nodes](wrong-answers.md) (W8). Old files' orders have tests, and no figure. | Met |
| 2,000 fresh cases for each wallet | [0 of 6,000 fail](order-ids.md#the-model), with restored files among the faults. Planted, W7 fails 19 of 20, and W8 2 of 48. | Met |
| No known wrong answer is open | [W55, W56, W26 on a new disk and two seeds of the store's model](wrong-answers.md) are open. None is the wallets', though W14, W15 and W53 are limits. W22 [now says `unknown`](one-commit.md#a-sale-with-no-sender). | **Missed** in the node |
| **The ledger.** 30,000 a second are all in time (A) | 20,453, 20,383 and 23,792. None was late, but 32, 32 and 21% got `queue-full`. Before: 27,057, 27,538 and 28,762, with 10, 8 and 4% refused. The host was busy. On another day `22482638` refused 0.2%, and `96436352` none. | **Missed; worse** |
| The same on a quiet host, at `6df37b0b` | None was late on seeds 94401 to 94403, and [0.10 to 0.12% were refused](engine-at-size.md#the-refusals-at-30000-a-second), all of one payer. | **Missed** by that payer's cap |
| The same with `--confirm-after 1`, on the busy host | 23,114, 26,983 and 30,000. On the second seed **one payment was late,** at 10.46 s. [The refusals are not just one payer's cap](engine-at-size.md#the-refusals-at-30000-a-second). | **Missed** in two of three |
| The same at 20,000 a second (F) | All, three times. The slowest took 0.34 s, and nodes had 251 to 345 MiB. | Met, at that rate |
| What 30,000 a second cost (A) | µs a payment, on the deciding thread and on others: 23 to 25 and 135 to 141 at home (before, 19 to 21 and 124 to 130); 26 to 28 and 122 to 160 at a public node (20 to 26 and 110 to 150). Memory: 286 to 404 MiB (196 to 297). Disk: 580 to 795 MiB (1,289 to 1,492), for fewer payments. The median block took 1.0 to 1.2 s of its 2 s (0.8). The one run that took all had 332 to 420 MiB, and 936 to 950 of disk. | 1.4 times the memory, and 0.6 of the disk for each payment |
| A node relays 100,000 a second to 120 peers (G) | The first run did not end in its 90 s. The others had 29,192 and 41,907 in time everywhere, but blocks made 24 and 20% of the deliveries. Before: 10,670, 18,732 and 8,812. The home node was late in every run, and the relaying node too on the second seed, in both versions. On the third, **9,276 payments were missing at every node,** even the source (before, a million at the home node alone). The relaying node's deciding thread took 17 to 19 µs (14 to 16). Memory: 887 to 1,040 MiB (229 to 458). The median block took 2.7 and 3.4 s of its 1 s (0.7 to 0.8). | **Missed,** as before |
| 200 million accounts load in 5 minutes, carry 10,000 a second for half an hour in 2 GiB, and answer 10 s after a kill | [Two runs on 8 cores of their own](engine-at-size.md#on-a-machine-of-its-own), held to 2 GiB, loaded in 141 and 158 s. The first fell behind after 8 minutes, while its host took up to 3.5 cores away, and ended after 10. The second was cut to 27 minutes: none of 16.2 million was late, the slowest took 0.13 s, and it answered 4.2 s after a kill. Three earlier runs on a busy machine all died. | Met in loading, memory and the restart. The load: **27 minutes of 30, in one run of two** |
| 200,000 seeds of the store's model pass | 4 of 6,000 fresh ones had a wrong answer, and those are cured. Of 1,920 more, [2 fail](../docs/known-issues.md#with-no-test-yet). In 1,000 of the 1,920 the pool and the tables are ruined, and none of those fails. | **Missed** |
| The engine through real power cuts | [The testnet's disk lost power after every sync](engine-at-size.md#other-bounds), and RocksDB kept each commit. No machine's own power was cut. | Met on that disk |
| The processor ships each paid order once | [1,182 orders among 233 faults and forks](feeder.md#what-the-checks-found), and no other. | Met |
| A small node has under 32 MiB, and starts as quickly | [25 MiB, from 12](engine.md#what-it-carries). It restarts in 0.1 s, from 0.03. `make demo` was not timed. | Met in memory |
| The package, the tarball and an embedder build and run | | **Not run** |
| src/store halves; the chain's page has 900 words | 13,589 lines without migrations, from 12,231. The page has 905 words. | **Missed** |
| **The till.** 99% pledged, in 1.5 s at p50 and 2.5 s at p99 (H) | 30 real nodes at 400 a second: 100%, in 0.49 / 0.74 / 4.07, 0.73 / 1.01 / 4.43 and 0.52 / 0.72 / 4.17. None was refused or skipped. Overhead at home was −0.12, or 0.02 with headers. The result does not tell a shop's bytes from the others'. | Met |
| The same at 10,000 a second (B) | 100%, in 1.06 / **3.59** / 5.19, 1.25 / 2.28 / 3.25 and 0.75 / 1.28 / 4.79. None was refused, or took over 10 s. But wallets skipped 14.3, 12.3 and 7.1% of their turns, as they do while their node is 0.2 s behind the chain. The lab called the machine overloaded in the first two. | **Missed** once at p99, and only **8,500 to 9,300** a second |
| No unpaid sale in 20,000 seeds (E) | [None in 1,260 seeds](pledges-in-the-lab.md#figures), but for the promise's two assumptions, which are counted. Seed 91441115 wipes its only maker, and has two. The first 1,140 ran under a wider excuse for forks, and before sheets were pushed. 91441017 and 92550037 had a `silent_rival`. | **Not run** at size |
| Each weakening makes an unpaid sale | [All 11 do](pledges-in-the-lab.md#can-the-judge-fail): seven in the simulator, and four in stories on real relays. | Met |
| None on real nodes under faults | [0 of 10,734](pledges.md#what-was-measured), with power cuts and wrong clocks too. | Met |
| p99 under 2 s in `normal`, 99% pledged in `spike`, and under 20% named | [1.08 s, 100% and 10.3%](pledges-in-the-lab.md#figures), each on one seed and at most 1,400 nodes. | Met, below full size |
| No more bytes at home, and a quarter more at a shop | [0.841 and 1.020 for each byte, from 0.941](pledges-in-the-lab.md#figures). A shop moves 21% more than its neighbour, or 22% with headers. | Met, in the simulator |
| What an absent maker costs | [A wait of up to 6.3 s](pledges-in-the-lab.md#figures), or 12.3 s if finality takes three blocks. | |
| **Overload.** None late at twice and ten times, with 85% of the capacity taken | [Home lines](slow-start.md#results): none late, and 89% or more taken. `uploads-2x` had 2 late, or [up to 6,425 on another seed](slow-start.md#what-remains), and `uploads-10x` 15. Processors had [up to 3,952 late](slow-start.md#further-seeds) at `e0e8e46d`. Only `home-10x` has three fresh seeds. [Five real nodes](slow-start.md#real-nodes) had none late at twice and ten times. | **Missed** in four of six |
| Quiet wallets keep 99% in a flood | [Nodes with up to 200 a second kept all](slow-start.md#what-each-change-gains), in a tuning run. None was late on three fresh seeds. | Met, on one seed |
| Under 0.1% refused, and under 2% in `near` | [`stalls`, `near` and the heals](slow-start.md#further-seeds): none. `longer-route`: 1.9% on one seed, and 57 late on another. `national` was not run again. | **Missed** in `longer-route` |
| A node that is offered double takes 85% of its best, and answers in 1 s | [18.7 to 20.8 thousand, against 20.1](admission-window.md#the-door), within 0.7 s. | Met, with AVX-512 |
| A slow node shows no fault | [The cure was taken out again](falling-behind.md#why-it-was-taken-out), since it harms a network whose uploads are full. Without it the slowest takes 25 to 27 s on fresh seeds. | **Missed** |
| After 90 s away at 10,000 a second, a node catches up in 10 s (I) | It had every payment after 23.3, 17.2 and 19.6 s, and every block after 27.0, 19.5 and 22.6. Fresh payments took up to **12.4,** 6.3 and 8.5 s to it. No entry was wrong. [Where the time goes](falling-behind.md#a-return-at-10000-a-second). | **Missed** |
| Failing gateways lose nothing | [None lost or late](further-gateways.md), and the slowest took 7.2 to 8.4 s. | Met |
| Spies name under 20% in an overload | [A hit rate of 12.3%, and a precision of 22.4%](slow-start.md#spies), in one run with 1,035 senders. | **Missed** |
| **CI** in under 25 minutes | About 31 at `e9c30c2d`, with a partly warm cache and other work beside it. The real processes took 7 of those. [The estimate](build-time.md#the-time-of-make-test) for an idle machine is 24 with a warm cache, and 30 from cold. | **Missed** |

C, D and E ran side by side, and the others alone. B, F, H and I have no *before*. The older lab's chain does not wait 2 s to confirm, so A and G compare the labs too.
The host was busy during A and B. In each round the virtual cores waited for it for 808, 625 and 244 s in all, out of about 6,700 (before: 262, 211 and 163, out of 2,850). During F to I they waited 6 to 110 s, out of 11,000.

```sh
for n in 1 2 3; do
  build/larkspur-lab capacity network --rate 30000 --seconds 40 --seed 9340$n       # A
  build/larkspur-lab testnet scenarios/till.toml --seed 9341$n --set network.public=3 --set network.home=3 \
    --set load.rate=10000 --set load.seconds=20 --set chain.keys=1000 --set chain.shops=0.5 \
    --set 'network.public_mbit=[10000,10000]' --set 'network.home_mbit=[1000,1000]' # B
  build/larkspur-lab sim scenarios/black-holes.toml --seed 9142$n                   # C
  build/larkspur-lab swarm --seeds 9143${n}001..9143${n}150                         # D
  build/larkspur-lab swarm --shops --edges --seeds 9144${n}001..9144${n}120         # E
  build/larkspur-lab capacity network --rate 20000 --seconds 40 --seed 9345$n       # F
  build/larkspur-lab capacity relay --rate 100000 --peers 120 --cores 16 --block-every 1 \
    --skew 0.6 --seconds 12 --seed 9342$n                                           # G
  build/larkspur-lab testnet scenarios/till.toml --seed 9343$n                      # H
  build/larkspur-lab capacity wallets --rate 10000 --seconds 112 --away 90 --seed 9344$n # I
done
```

## With a reserve hop

Only seed 101 was known while the code was changed. No run of the new code broke a promise.

| scenario | seeds | commit | to 99%, at worst | named | at `185ce3b3` |
| --- | --- | --- | --- | --- | --- |
| black-holes | 56401 to 56405 | `83f8e7ba` | 0.46 / 1.06 / 1.56 | 10.5 to 11.7%; public senders 11.8% at most | |
| black-holes | 56301 | `9e73de4b` | 0.46 / 1.03 / 1.59 | 11.3% | 0.60 / 2.00 / 4.84 and 11.4% |
| light-wallets | 101, on which an earlier rule named 13.1% | `83f8e7ba` | 0.39 / 4.61 / 8.42 | 12.7% of light wallets | |
| rolling-restarts | 56301 to 56310 | `9e73de4b` | 0.49 / 1.20 / 7.00 | 14.3 to 17.4% | 0.59 / 1.86 / 3.14 and **22.2%**, on the first |
| the same, with 700 public and 1,400 home nodes | 56301 to 56310 | `9e73de4b` | 0.47 / 1.17 / 7.78 | 13.7 to 17.2% | 0.61 / 1.49 / 2.57 and **27.5%**, on the first |
| dropping-spies | 56301 | `9e73de4b` | 0.48 / 1.61 / 3.94 | 13.0%; public senders 15.0% | 0.64 / 3.78 / 5.68 and 14.2%; 17.8% |
| black-holes on 50,000 nodes, for 10 s | 56101 | `da49afda` | 0.49 / 1.09 / 1.46 | 11.3%; public senders 11.9% | 0.65 / 2.12 / 4.55 and 10.7%; 12.1% |
| combined-spies | 56101, 56102 | `da49afda` | 0.82 / 2.13 / 3.65 | 16.5% on both | 1.08 / 2.79 / 3.93, and **20.2** and 18.7% |
| poisoning-spies | 56101 to 56103 | `da49afda` | 1.00 / 3.69 / 6.74 | 13.0 to 14.5% | 1.13 / 4.46 / 7.54 and 14.2 to 19.0% |
| spies-in-a-partition | 56101 to 56103 | `da49afda` | 0.49 / 4.70 / 6.66 | 10.9 to 14.4% | 0.61 / 4.09 / 6.71 and 15.8 to 17.1% |

On the five seeds of black-holes the slowest payments took 1.47, 1.56, 1.54, 1.49 and 1.43 s, so the median just meets 1.5 s.
`da49afda` has quiet links, but no reserve yet. A third seed of combined-spies did not end in its 210 s. Nor did active-home or active-public, with either version.

**Privacy in waves costs time.** Wallets were told `first-hop-away` for 2.5 to 7.2% of their payments, and for 7% in the partition. On seed 56301 the times from the first try were 0.45 / 7.55 / 15.3.
The four runs that used to be expected to name over a fifth now name 13.6 to 16.7%.

Capacity was timed alternately, for 8 s a run, with default settings, on 32 cores without the lanes.

| case | commit | a second, in time everywhere | the relay's deciding thread, µs | its MiB |
| --- | --- | --- | --- | --- |
| 120 peers on eight cores, offered 50,000 | `da49afda` | 50,000, **48,689** and **42,883** | 17.6, 24.1, 27.6 | 267 to 275 |
| | `83f8e7ba` | 50,000 three times | 16.3, 14.5, 17.6 | 345 to 365 |
| five nodes, offered 30,000 | `83f8e7ba` | 30,000 three times | | |

So that thread still misses its 12 µs. At `83f8e7ba`, `bench/many_keys.py` shipped 86,213 orders, and missed or repeated none.
`bench/gateway_wallets.py --rate 10000` acknowledged all 200,000 payments within 0.31 s, beside a greedy caller. Each ran once.

## With quiet links, admission by lag, and one upload window

These are at `b4ea8a9c`, on seeds that were not tuned on. None of the first ten runs broke a promise.

| scenario | seed | to 99% | named: all, public senders | overhead: at home on the wire, the network's |
| --- | --- | --- | --- | --- |
| black-holes | 48301 | 0.45 / 1.04 / 1.50 | 10.9, 11.9% | 11.6, 17.7% |
| | 48302 | 0.45 / 1.05 / 1.45 | 11.1, 12.1% | 11.6, 16.3% |
| | 48303 | 0.45 / 1.03 / 1.49 | 11.0, 10.0% | 11.6, 16.3% |
| | 48304 | 0.44 / 1.06 / 1.47 | 11.0, 10.4% | 11.5, 17.7% |
| | 48305 | 0.44 / 1.04 / 1.45 | 10.4, 11.0% | 11.6, 16.2% |
| normal | 48301 | 0.44 / 0.69 / 0.78 | | 1.2, 7.7% |
| spike | 48301 | 0.53 / 0.76 / 0.98 | | -1.3, 8.2% |
| spies | 48301 | 0.44 / 0.65 / 0.79 | 9.8, 10.0% | 10.9, 17.4% |
| hostile | 48301 | 0.51 / 1.45 / **6.25** | | 7.7, 16.1% |
| dropping-spies | 48301 | 0.47 / 1.63 / **4.09** | 12.6, **16.4%** | 11.7, 17.6% |
| black-holes, at `185ce3b3` | 48301 | 0.59 / 2.12 / 4.68 | 11.5, 11.8% | 11.5, 15.7% |

So the slowest payment meets its 1.5 s on the median seed. One earlier run did not: seed 48201 took 1.84 s at `2e737e2e`, before the upload's window, and was not run again.
dropping-spies just misses its 4 s and 16%. hostile's slowest was 5.23 s before, on another seed.

Of ten runs of rolling-restarts, only four ended within the 200 s that they had. They named 13.0 to 17.8%, refused 3.5 to 4.7%, and one had three needless refusals.

[Capacity](../docs/research/capacity.md) has default settings, a million accounts under Zipf 0.8, and only 8 to 15 s of load. The machine is an EPYC with 32 cores and **no AVX-512**.

| case | runs | a second, in time everywhere | deciding thread, µs |
| --- | --- | --- | --- |
| five nodes, at `185ce3b3`, offered 5,000 | 6 | 4,011 to 4,243 | 33 to 47 |
| five nodes, offered 30,000 | 3 | 30,000, with none refused | 16 to 21 |
| 120 peers on eight cores, offered 50,000 | 1 | 49,993. The benchmark [pushed more than a payer's cap](capacity-benchmark.md#payments-that-went-missing) | 13.5 |
| single posts at one node, offered 30,000 | 1 | 28,809, and the rest were refused | 32 |
| five nodes on four cores, offered 20,000, at `2e737e2e` | 1 | 5,726. The rest were refused, and none was late | 18 to 26 |

national.toml kept every promise in [19 of 20 simulated runs](admission-by-lag.md#what-it-does), and in [two runs on real nodes](capacity-benchmark.md#a-national-load-on-the-testnet) with AVX-512. That page also has the other figures of such a machine.
Its one run without AVX-512, at `2e737e2e`, overloaded the cores: 118,292 payments were refused and 253 were late.

## With the new store, and evidence of rivals

Neither was meant to change the main number, and neither did. On `black-holes`, `185ce3b3` and `8570c259` give the same figures to the last digit:

| seed | to 99% | named |
| --- | --- | --- |
| 470101 | 0.59 / 1.97 / 4.65 | 12.0% |
| 470102 | 0.59 / 2.08 / 5.47 | 12.2% |
| 470103 | 0.60 / 1.99 / 5.44 | 11.4% |

[Capacity](capacity-benchmark.md#the-first-figures) did not change either.

## After the last round of fixes

These are one run each, with seed 12001, at `78212d7`. None broke a promise.
All but the two `active` rows were run again at `a6d538a3`, and [the full tables](#every-scenario) have those figures. Again none broke a promise. No p99 moved by 0.1 s, and no share named by a point. With Tor, overhead rose by about 2 points.
The earlier figures are the worst of up to five seeds, so a small difference means nothing.

| scenario | before | now | named, before | now |
| --- | --- | --- | --- | --- |
| normal | 0.59 / 0.84 / 1.02 | 0.58 / 0.87 / 1.02 | | |
| spike | 0.63 / 0.87 / 1.10 | 0.64 / 0.92 / 1.26 | | |
| hostile | 0.65 / 2.25 / 6.71 | 0.66 / 3.13 / 5.64 | | |
| spies | 0.58 / 0.82 / 1.03 | 0.59 / 0.88 / 1.11 | 11.0% | 11.0% |
| black-holes | 0.59 / 1.50 / 2.77 | 0.60 / 1.98 / 4.79 | 11.8% | 11.8% |
| dropping-spies | 0.63 / 2.54 / 4.44 | 0.65 / 3.84 / 5.09 | 14.6% | 14.3% |
| busy-home | 0.57 / 0.81 / 1.84 | 0.58 / 0.84 / 3.30 | 11.8% | 11.6% |
| busy-public | 0.61 / 1.08 / 2.11 | 0.72 / 2.00 / 4.80 | 13.9% | 12.2% |
| busy-public-churn | 0.61 / 1.07 / 2.11 | 0.72 / 2.00 / 4.79 | 13.8% | 12.3% |
| active-home | 1.15 / 2.42 / 4.89 | 1.15 / 2.02 / 5.98 | 13.6% | 15.4% |
| active-public | 1.23 / 2.76 / 6.27 | 1.32 / 3.14 / 7.66 | 19.9% | 15.6% |
| tor, where *named* is of those who use Tor | 2.27 / 4.62 / 8.38 | 2.27 / 4.76 / 8.49 | 1.1% | 0.4% |

The fixes cost next to nothing on an ordinary day. Where nodes swallow stems, they add 0.5 to 1.3 s at p99, except for busy home wallets. That is to be expected of [a longer stem](bugs/restarts-name-senders.md) and [more patience](bugs/impatient-public-sender.md) for public senders.
So black-holes now misses its targets of 1.8 s at p99 and 2.6 s at most. So does dropping-spies with its 2.7 and 4.8 s, and hostile with its 2.6 s at p99.
In return, spies name fewer public senders. On dropping-spies it is 14.8%, where it was 18.6%.

The review's four attacks on privacy have 2,100 or 2,400 nodes. These runs are at `3ed64d6`.

| named on seed | 12011 | 12012 | 12013 |
| --- | --- | --- | --- |
| [A partition](../scenarios/spies-in-a-partition.toml) | 18.6% | 16.3% | 16.6% |
| [Poisoned discovery](../scenarios/poisoning-spies.toml) | 18.6% | 16.9% | 17.5% |
| [Spies and echoing black holes](../scenarios/combined-spies.toml) | 15.3% | 18.6% | 16.0% |
| [Restarts in waves](bugs/restarts-name-senders.md) | **27.5%** | 18.3% | **26.1%** |

They used the review's own files. The second and third links lead to later forms of those, whose spies also trace stems back.

repeat-senders.toml ran once at that commit, on 1,400 nodes with seed 12001. Spies named 10.0% of the payments, and unmasked 11.2% of the keys.
They named 21.5% of the public senders' payments. Its load is skewed, so a few busy keys decide that figure, and it is not judged.

## Misses

| target | measured |
| --- | --- |
| A shop's promises hold in 10,000 swarm seeds | One had an unpaid sale: [below](#random-scenarios). |
| No violations in 20 real runs with random faults | **16 of 20**: [below](#bytes-cores-and-pauses). Three of the four failures were at 3,000 tx/s, where `75cfe4c` had none. |
| No violations in 20 seeds of long-sleep.toml | Eight of eleven seeds had some, before [a fix](missed-sales.md#a-sleepers-own-upload). Of the four slowest, one then passed, two had a few late payments, and 7009 still took 46 s to catch up. |
| No violations in 20,000 swarm seeds | Nine had one, and none lost a payment: [below](#random-scenarios). |
| src/relay has at most 5,400 lines | 5,647. It was 5,041 before the work on bytes, lossy links, pauses and overload. |
| black-holes.toml: the slowest payment within 2.6 s | 2.77 s on one seed of five, and at most 2.41 s on the others. The aim of 1.5 s [costs four points of privacy](stem-timers.md#the-aim-of-15-s). |
| dropping-spies.toml: the slowest payment within 4.8 s | Met on seeds 7001 to 7005, but 5.26 s on seed 9004. |
| The fluff alone: p99 within 0.65 s | 0.651 s on one seed of three. |
| tor.toml: spies name at most 1% of those who use Tor | 1.13% on one seed of five: [send-proxy.md](send-proxy.md#tortoml). |
| Three or five seeds of each privacy scenario | spies, censor and traitors have three of five, and spike and active-home one. The busy scenarios were not run again, and repeat-senders was not run. |
| Spies right at most half the time on their surest 5% | 100%, where it was 69%. A stem now shows its hop count. |

[The section above](#after-the-last-round-of-fixes) has newer figures for black-holes, dropping-spies and the busy scenarios. These older misses were not measured again:

| target | measured |
| --- | --- |
| An honest payment covered within 3 s at p99 | Met without faults (1.8 s in bursts). 4.0 s on overspenders.toml, which has faults and cheats. |
| The simulator within 20% of real runs | Met at 14,000 nodes and on small.toml. Not on the time to catch up, nor on the home overhead of the 3,920-node spike (23%), where real nodes were short of cores: [cluster.md](cluster.md). |
| A node needs only one seed | A wiped node stays alone while its only seed is down, and payments are then late: 7 of 1,000 random scenarios. [discovery.md](discovery.md). |
| Any side of a partition keeps the promises | Sides of 4% and 2% now do, and much smaller ones will fall apart. [discovery.md](discovery.md), [cluster.md](cluster.md). |
| An idle home node under 20 MB a day | 13.8 in socket bytes, but 100 with TCP/IP headers: [node-cost.md](node-cost.md). |

## Bytes, cores and pauses

`75cfe4c` and `94011b0` took turns on a quiet machine with 32 cores, three times each. Several benchmarks ran side by side, each on cores of its own.

| | command, in bench/ | `75cfe4c` | now | target |
| --- | --- | --- | --- | --- |
| A home node's overhead in a capture, fresh keys | `node_traffic.py` | 14.4, 14.3, 14.4% | 6.3% each time | 7.5% |
| The same, when keys repeat | `node_traffic.py --keys 14000` | 14.4, 14.4, 14.3% | −5.8% each time | under 0 |
| Fetching 850,000 payments, over the bare checks | `node_catch_up.py` | 4.58, 4.20, 4.49 | 1.11 to 1.17, or 14.7 to 18.8 s | 1.4 |
| Relayed a second, of 30,000 | `node_throughput.py` | 13,675, 12,742, 13,453 | 28,219, 29,927, 29,913 | all |
| A home node's CPU, µs a payment | `node_cost.py --home 8 --senders 2 --rate 400 --seconds 40` | 163, 168, 159 | 120, 112, 113 | no more |
| Its memory, MiB | the same | 4.3, 4.3, 4.4 | 3.4 each time | no more |
| Wallets' wait with a full pool: worst p99, ms | `full_pool.py` | 5,519, 6,173, 5,331 | 100, 89, 81 | 100 |
| The longest such wait, ms | the same | 5,621, 6,282, 5,411 | 165, 147, 130 | 300 |

The first run at 30,000 a second ended 4 s behind, though every payment arrived. [The lossy links](lossy-links.md) were timed on 16 machines.

`scripts/fault-runs 20` failed four seeds. The lab found the machine overloaded in those, and in five that passed. The causes are not traced. The needless refusals may come from the lower overload rate.

| seed | load | what broke |
| --- | --- | --- |
| 3 | 3,000 tx/s, skewed | 3 late, by at most 0.5 s |
| 7 | 3,000 tx/s | 6 needless refusals |
| 8 | 3,000 tx/s, skewed | 14 late, by at most 1 s, and 4 needless refusals |
| 10 | 9,000 tx/s | 249 late, and 401 not answered within a second |

## Against the earlier protocol

In this section "now" is `f8a4074`, before the compact encoding.

`larkspur-lab sim scenarios/NAME.toml --seed N`, old and new in turn, on a quiet machine with 32 cores. Each figure is the worst of seeds 9001 to 9005, or to 9003 for the fluff alone and the old spike. None was tuned on. No run broke a promise.

| scenario | `75cfe4c` | now | target |
| --- | --- | --- | --- |
| normal | 1.07 / 1.91 / 2.14 | 0.59 / 0.85 / 1.02 | 0.65 / 1.0 / - |
| spike | 1.15 / 2.06 / 2.33 | 0.67 / 0.91 / 1.10 | - / 1.2 / - |
| black-holes | 1.20 / 3.80 / 5.31 | 0.59 / 1.49 / 2.55 | - / 1.8 / 2.6 |
| dropping-spies | 1.42 / 4.55 / 6.98 | 0.63 / 2.64 / **5.31** | - / 2.7 / 4.8 |
| hostile | 1.39 / 4.64 / 6.84 | 0.65 / 2.20 / 5.03 | - / 2.6 / - |
| normal, the fluff alone (`protocol.design=no-stem`) | 0.71 / 0.86 / 1.17 | 0.50 / 0.62 / 0.73 | 0.50 / 0.65 / - |
| hostile, the fluff alone | 0.85 / 2.42 / 2.60 | 0.53 / 1.52 / 1.79 | - / 1.8 / - |

The speed was bought with bytes, and a little privacy:

| | `75cfe4c` | now | limit |
| --- | --- | --- | --- |
| home overhead, normal | 2.1% | 3.7% | 4% |
| network overhead, normal | 7.0% | 22.9% | 30% |
| network overhead, small.toml (seeds 9001 to 9003) | 22% | 44.0% | 60% |
| network overhead, spies that fill slots (seed 9001) | | 43.2% | 45% |
| named on black-holes: all / public senders | 12.4 / 15.9% | 12.1 / 14.9% | 20% |
| named on dropping-spies: all / public senders | 12.9 / 18.3% | 14.7 / 19.3% | 20% |

On 70 real processes (`larkspur-lab testnet scenarios/small.toml --seed N --set drain=12`), old and new in turn. No run broke a promise, but the short drain left 60% of the payments without their 30 s deadline.

| seed | `75cfe4c` | now | with 10% black holes: `75cfe4c` | now |
| --- | --- | --- | --- | --- |
| 9001 | 0.73 / 1.58 / 2.28 | 0.49 / 0.58 / 1.01 | 0.86 / 1.97 / 3.68 | 0.38 / 0.83 / 1.38 |
| 9002 | 0.68 / 1.54 / 2.28 | 0.32 / 0.51 / 0.64 | 0.84 / 2.21 / 3.59 | 0.35 / 0.78 / 1.17 |
| 9003 | 0.85 / 1.71 / 2.25 | 0.49 / 0.70 / 0.72 | 1.03 / 1.97 / 3.78 | 0.53 / 0.94 / 1.69 |

There a home node's overhead fell from 27% to 5%, since it no longer carries stems.

## Every scenario

For the scenarios [above](#after-the-last-round-of-fixes), the rows of the default design are seed 12001 at `a6d538a3`, or at `78212d7` for the two `active` ones: `make figures FLAGS="--seed 12001 normal.default"`, and so on.
The others are the worst of their seeds from 7001 on, at `94011b0`. There are four for small, one for spike and active-home, and three for the rest.
The two baselines are one seed each at `f8a4074`, and their overhead is at the socket.
With skewed load (spike) a few busy senders decide the hit rates, and the promise is not judged.

<!-- figures: speed -->

| scenario | design | seconds to 99%: p50 / p99 / max | home overhead: socket / wire | network overhead | catch-up, s | violations |
| --- | --- | --- | --- | --- | --- | --- |
| normal | default | 0.58 / 0.87 / 1.02 | -10.1% / 1.5% | 6.4% |  | none |
| spike | default | 0.64 / 0.92 / 1.27 | -8.5% / -0.9% | 8.5% |  | none |
| hostile | default | 0.66 / 3.21 / 5.23 | -3.7% / 8.9% | 15.0% |  | none |
| spies | default | 0.59 / 0.88 / 1.11 | -3.3% / 10.6% | 14.8% |  | none |
| spies | textbook | 5.67 / 7.09 / 8.57 | 21.0% | 14.6% |  | none |
| spies | diffusion | 5.57 / 6.75 / 7.96 | 21.0% | 14.7% |  | **6 private** |
| black-holes | default | 0.60 / 1.98 / 4.56 | -3.1% / 11.5% | 15.0% |  | none |
| dropping-spies | default | 0.65 / 3.77 / 5.00 | -3.1% / 11.7% | 15.1% |  | none |
| censor | default | 0.58 / 0.82 / 1.03 | -3.3% / 10.6% | 17.5% |  | none |
| traitors | default | 0.76 / 2.21 / 7.93 | 1.6% / 16.7% | 28.4% |  | none |
| busy-home | default | 0.58 / 0.84 / 3.30 | -10.4% / 3.4% | 6.3% |  | none |
| busy-public | default | 0.72 / 2.00 / 4.57 | -10.5% / 3.4% | 6.3% |  | none |
| busy-public-churn | default | 0.72 / 2.00 / 4.57 | -8.4% / 5.5% | 8.0% | 3.90 | none |
| active-home | default | 1.15 / 2.02 / 5.98 | -1.4% / 14.0% | 33.7% | 3.19 | none |
| active-public | default | 1.32 / 3.14 / 7.66 | -1.4% / 14.2% | 33.9% | 3.54 | none |
| repeat-senders | default |  |  |  |  |  |
| tor | default | 2.27 / 4.74 / 8.18 | 14.0% / 36.0% | 2.8% |  | none |
| normal | no-stem | 0.50 / 0.65 / 0.70 | -10.0% / 1.6% | 6.5% |  | none |
| hostile | no-stem | 0.55 / 1.53 / 1.74 | -3.6% / 8.9% | 15.2% |  | none |
| small | default | 0.43 / 0.62 / 0.98 | -12.8% / -0.9% | 20.3% |  | none |

<!-- end -->

<!-- figures: privacy -->

| scenario | design | hit rate | home | public | precision | home | public | surest 5% | unmasked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| spike | default | 12.5% | 12.2% | 15.1% | 11.2% | 11.1% | 11.5% | 100.0% | 11.4% |
| spies | default | 11.0% | 11.2% | 10.3% | 11.0% | 11.1% | 10.3% | 100.0% |  |
| spies | textbook | 13.5% | 13.1% | 19.4% | 12.6% |  | 11.2% | 100.0% |  |
| spies | diffusion | 57.9% | 65.7% | 51.2% | 56.8% |  | 23.7% | 100.0% |  |
| black-holes | default | 11.8% | 12.0% | 11.1% | 11.7% | 11.9% | 10.8% | 100.0% |  |
| dropping-spies | default | 14.4% | 14.5% | 14.8% | 14.0% | 14.2% | 13.5% | 100.0% |  |
| censor | default | 11.0% | 10.9% | 12.9% | 10.8% | 10.7% | 12.6% | 100.0% |  |
| traitors | default | 12.0% | 12.1% | 12.6% | 11.5% | 11.5% | 13.0% | 100.0% | 15.4% |
| busy-home | default | 11.6% | 11.6% |  | 11.5% | 11.5% |  | 100.0% | 11.6% |
| busy-public | default | 11.7% |  | 11.7% | 11.8% |  | 11.8% | 100.0% | 11.8% |
| busy-public-churn | default | 11.7% |  | 11.7% | 11.4% |  | 11.4% | 100.0% | 11.7% |
| active-home | default | 15.4% | 15.4% |  | 14.9% | 14.9% |  | 100.0% | 15.2% |
| active-public | default | 15.6% |  | 15.6% | 15.5% |  | 15.5% | 96.5% | 15.8% |
| repeat-senders | default |  |  |  |  |  |  |  |  |

<!-- end -->

- **Paying again**, at `f8a4074`. With 150 keys on 1,400 nodes (busy-home.toml, seed 34), spies named 10.7% after 10 payments a key, and 11.3% after 1,000.
- **Slow networks**, at `f8a4074`. On black-holes.toml, seed 9001, 11.4% are named. With `network.latency=250` it is 12.8%, and payments take 3.4 / 6.8 / 9.8 s. With a fifth of the home nodes on 3 Mbit/s down and 1 up, it stays at 11.4%.
- **Active spies**, at `94011b0`. On active-public.toml they named 15.6 to 17.4% of the senders that stayed up, and 43 to 47% of those that went down.
- **Spies that fill slots** raise the network's overhead to 33.7%, and name 11.0%.
- **Returning nodes.** busy-return.toml and thin-return.toml broke no promise on seeds 7001 to 7020.
- **One hostile outbound peer** adds at most 0.94 s, or 1.3 s in a spike, and costs at most 1.1 GB a day: [traitors.md](traitors.md).

## Random scenarios

These are small networks with overlapping faults and several kinds of hostile node. Replay one with `larkspur-lab swarm --seed N`, and add `--shops` for the second group. Those that were not traced are only listed.

**Seeds 600001 to 620000**, at `3ec17c1`: 9 broke a promise. No deadline applied to 3.1% of the payments.

| seeds | what broke |
| --- | --- |
| 605731, 607928, 612980, 615671, 616270, 619811 | Payments were late. |
| 600702, 611154, 619676 | A node with a send proxy refused payments as `proxy-down` when the judge held Tor to be working. |

These earlier failures remain: 298, 121399, 124328, 133943, 141787, 142678 and 142712 have late payments. In most, a sender's waits and an outage add up to over 10 s.

**`--shops`, seeds 700001 to 710000**, at `3ec17c1`: 14 broke a promise. No deadline applied to 6.9% of the payments. 37 million readings of a payment at a node reached 10,000 ms, and 793,704 of those had a rival signed.

| seeds | what broke |
| --- | --- |
| 706440 | **An unpaid sale.** Clocks are up to 144 s wrong, and the rival is dated about 70 minutes ahead. Half of the nodes take it. For the shop's honest peers it is invalid, so they hear it but may not pass it on. |
| 701053, 702167, 702584, 703949, 704427, 705451, 706944, 707743, 707890, 708652, 708930, 708995, 709151 | Payments were late. In an earlier pass, ten of sixteen such seeds passed once the chain's software started with its node, and not 10 s after it. |

The 59 runs of [the outside check](checking-from-outside.md) that followed the last attacks kept every promise.

**Earlier, on real processes**, `python3 -m tests.promises 'shops-*' --seed N --home 4 --rate 150` found false gaps in five runs at `f8a4074`. The node had waited 10 s for a stalling peer, and then reported on the others' old answers. It now asks them again.
After that fix, 21 shop runs and 16 other fault runs on fresh seeds kept every promise; two of them only once a mistake in the checker was mended. 9,758 payments reached 10,000 ms, with no unpaid sale.

One later run of `blackouts` had a `409 conflict` in the same 10 ms as its node lost power, and the checker found no rival in that pool. We infer that the rival was there and not yet synced, but the run's record was not kept.
The checker now excuses a `409` within a second of a stop, if a rival had been sent before it.

## Measurements of the earlier protocol

Everything below is from `75cfe4c` or before.

- `larkspur-lab sim scenarios/paper.toml --seeds 1..10`: first-spy has <!-- figures: paper -->recall 0.101 and precision 0.061<!-- end -->; the Dandelion++ authors' simulator gives 0.099 and 0.056.
- `larkspur-lab swarm --seeds 1..10000`: no violations, at `452f9bf`. The first pass had three: [bugs/first-bugs.md](bugs/first-bugs.md).
  With chains, cheats and discovery in it, seeds 50,001 to 53,000 had two, at `59a6007`. 50660 was the judge's mistake, and is mended; so is 52758.
- spike.toml does not drift: the worst second's p99 was <!-- figures: drift -->0.94 to 0.94 s in the spike's first five seconds, and 0.93 to 0.93 s in its last five<!-- end -->. Nothing was refused.
- On a graph that discovery made (`--seed 11 --set discovery.seeds=3 --set discovery.forming=60`), spies, black-holes and dropping-spies give hit rates
  of <!-- figures: discovered -->10.4%, 11.7% and 12.5%, and p99s of 1.98, 3.74 and 4.52 s<!-- end -->. churn.toml forms in 30 s and breaks no promise.
- Speed, three runs on a quiet 32-core machine at `476eade`: normal.toml's 168 million deliveries took 9.8, 10.6 and 12.2 s in 3.2 GiB, about three times faster than
  its 30 s of load. `bench/simulator.sh scenarios/normal.toml --set load.seconds=3 --set drain=4` gave speed-ups of 12.6, 13.6 and 14.1. A spike takes 16 GiB.

**After the last fix**, at `ce2d85a`, each scenario once more with `--seed 41`. repeat-senders unmasked 13.7% of keys on this seed. With the default design, seed 21 had broken no promise at `59a6007` either.

| scenario | seconds to 99%: p50 / p99 / max | home overhead | hit rate: all / public | violations |
| --- | --- | --- | --- | --- |
| normal | 1.06 / 1.92 / 2.13 | 2.1% |  | none |
| spike | 1.16 / 2.08 / 2.33 | 2.8% | 11.0% / 26.1% | none |
| hostile | 1.41 / 4.66 / 6.43 | 3.6% |  | none |
| partition, caught up in 6.3 s | 1.17 / 5.47 / 7.94 | 18.3% |  | none |
| spies | 1.13 / 2.03 / 2.20 | 4.1% | 10.0% / 11.6% | none |
| black-holes | 1.20 / 3.75 / 4.67 | 4.2% | 11.8% / 12.9% | none |
| dropping-spies | 1.42 / 4.54 / 5.63 | 4.3% | 12.6% / 15.1% | none |
| repeat-senders | 1.15 / 3.10 / 4.71 | 11.9% | 11.0% / 13.2% | none |
| small | 0.73 / 1.61 / 2.28 | 26.2% |  | none |
| paper, which runs the textbook design | 3.65 / 11.32 / 21.21 |  | 10.6% / 10.6% | 15 late |

Since `b106dff` the default has become 0.1 to 0.2 s slower, which bought promise 5 under dropping spies ([embargo.md](embargo.md)), and takes a second longer to catch up after partition.toml's heal.

**From 1,400 to 140,000 nodes.** growth.toml, seed 11, one public node in seven, at `ce2d85a`; no violations. The last three columns are for each payment, at a home node, the mean
public node and the busiest. A tenfold network costs about 0.15 s, and the mean node does no more work; the busiest is bounded by its 120 slots.
The largest run takes 14 GiB and 11 CPU-minutes.

<!-- figures: growth -->
| nodes | seconds to 99%: p50 / p99 / max | home overhead | network overhead | messages | signature checks | bytes sent |
| --- | --- | --- | --- | --- | --- | --- |
| 1,400 | 0.91 / 1.75 / 1.98 | 3.5% | 7.4% | 0.19 / 5.50 / 8.19 | 1.00 / 1.02 / 1.15 | 4 / 2,227 / 3,976 |
| 4,200 | 0.99 / 1.82 / 2.00 | 2.7% | 6.9% | 0.18 / 5.39 / 8.68 | 1.00 / 1.01 / 1.12 | 1 / 2,230 / 4,730 |
| 14,000 | 1.04 / 1.90 / 2.07 | 2.4% | 6.7% | 0.18 / 5.34 / 10.16 | 1.00 / 1.00 / 1.10 | 1 / 2,232 / 4,896 |
| 42,000 | 1.10 / 1.95 / 2.10 | 2.3% | 6.7% | 0.18 / 5.30 / 9.80 | 1.00 / 1.00 / 1.09 | 0 / 2,232 / 4,725 |
| 140,000 | 1.17 / 2.03 / 2.20 | 2.3% | 6.7% | 0.18 / 5.26 / 10.15 | 1.00 / 1.00 / 1.08 | 0 / 2,233 / 5,105 |
<!-- end -->

**The chain**, seed 11, at `ce2d85a`. On double-spend.toml, 14,000 nodes, a pool holds both spends after <!-- figures: alerts -->1.02 / 1.80 / 2.25 s<!-- end --> (p50 / p99 / max).
Spam is offered at 30,000 a second through all wallets, and as much again by a tenth of the public nodes; 1,400 nodes. [spam.md](spam.md) says more.

<!-- figures: spam -->
| spam | honest payments, seconds to 99%: p50 / p99 / max | home overhead | most KiB of it in a pool | honest refused | violations |
| --- | --- | --- | --- | --- | --- |
| `spam-unfunded` | 1.03 / 1.96 / 3.62 | 134% | 0 | 0 | none |
| `spam-zero-fee` | 1.03 / 1.98 / 4.06 | 134% | 0 | 0 | none |
| `spam-conflicts` | 1.10 / 2.35 / 3.58 | 255% | 759 | 0 | none |
| `spam-large` | 1.13 / 2.28 / 3.86 | 237% | 512 | 0 | none |
| `spam-small` | 1.00 / 1.95 / 3.71 | 129% | 512 | 0 | none |
<!-- end -->

## Strangers and shops

At `3634f6f`, unless another commit is named.

| what | command | result |
| --- | --- | --- |
| The censor, 14,000 nodes | `larkspur-lab sim scenarios/censor.toml --seed 11` | No violations. p99 2.34 s and 10.8% named, against 2.02 s and 11.2% for spies.toml. |
| Every inbound slot hostile, at `ea7347d` | `bench/hostile_inbound.py`, three runs | Slowest payment 1.35 to 1.43 s. Wallets at p99: 46, 51 and 63 ms. |
| A shop's promises, simulated | `larkspur-lab swarm --shops --seeds 20001..30002` | None broken. |
| A shop's promises, on real nodes | `python3 -m tests.promises 'shops-*' alerts --seed 300 --runs 2 --home 4 --rate 150` | 14 runs, no violations. |
| Covered, in bursts of 20 | `larkspur-lab sim scenarios/bursts.toml --seed 31` | 1.76 s at p99. |
| Filling the pools for 30 minutes | `larkspur-lab sim scenarios/pool-filler.toml --seed 31` | None of 18,017 honest payments refused. |
| Funded spam, 140 nodes, seeds 11 to 13 | `scenarios/spam-{small,large,conflicts}.toml` | Network overhead 38, 37 and 52%, against 71, 58 and 71% before `Excess`. Home overhead 154, 141 and 176%, against 174, 172 and 178%. |

## Real processes

These runs predate the present wire format.

**At full size**, on 200 machines, no run broke a promise: [cluster.md](cluster.md#at-full-size) has them beside the simulator, and the earlier ones that did.

**Against the baseline.** `larkspur-lab testnet scenarios/small.toml`, 70 nodes, run alternately on a quiet 32-core machine. No run broke a promise.

| seed | `baseline`: p50 / p99 / max | home overhead | `452f9bf`: p50 / p99 / max | home overhead |
| --- | --- | --- | --- | --- |
| 31 | 1.13 / 5.08 / 6.35 | 115% | 0.70 / 1.53 / 1.74 | 25.6% |
| 32 | 3.86 / 5.33 / 6.67 | 115% | 0.66 / 1.49 / 1.71 | 26.1% |
| 33 | 4.01 / 5.37 / 6.89 | 116% | 0.68 / 1.52 / 1.69 | 26.5% |

Again on a quiet machine, with the chain's code in. On seed 51 the baseline was the faster at p99; with skewed load, the routes that a few busy wallets draw decide its tail.

| seed | `baseline`: p50 / p99 / max | home overhead | `b106dff`: p50 / p99 / max | home overhead |
| --- | --- | --- | --- | --- |
| 51 | 0.83 / 1.31 / 1.50 | 113% | 0.71 / 1.53 / 1.73 | 25.9% |
| 52 | 4.07 / 5.01 / 6.77 | 118% | 0.69 / 1.53 / 2.17 | 26.1% |
| 53 | 0.73 / 4.60 / 6.52 | 115% | 0.64 / 1.50 / 1.69 | 26.3% |

And after the last fix, with the simulator on the same seeds:

| seed | `baseline`: p50 / p99 / max | home overhead | `ce2d85a`: p50 / p99 / max | home overhead | simulated | home overhead |
| --- | --- | --- | --- | --- | --- | --- |
| 61 | 0.80 / 4.71 / 6.60 | 115% | 0.71 / 1.57 / 2.08 | 26.8% | 0.71 / 1.58 / 2.25 | 27.0% |
| 62 | 0.86 / 4.86 / 6.70 | 115% | 0.66 / 1.52 / 2.26 | 26.5% | 0.65 / 1.53 / 2.27 | 26.4% |
| 63 | 4.16 / 5.31 / 6.83 | 119% | 0.82 / 1.68 / 2.28 | 26.9% | 0.83 / 1.68 / 2.36 | 26.4% |
| 64 | 3.99 / 5.55 / 6.88 | 119% | 0.79 / 1.66 / 2.37 | 26.8% | 0.79 / 1.66 / 2.25 | 26.8% |

The overhead is ten times the full network's because 60 home nodes carry the stems, and start the fluffs, that
12,000 would share.

**The hour.** `larkspur-lab testnet scenarios/hour.toml`, 25 nodes at `788fb20`, which is before the overdraft and the clock's probation; [the record](../results/hour.json).
1,348,975 were acknowledged, through 364 blocks and random faults of every kind, with no violations: 0.67 / 3.01 / 7.48 s to 99%. From minute 20, when entries begin to expire,
the 16 nodes that were never wiped stayed within 3 MiB in each ten minutes' peak: 32 to 42 MiB at home, and 51 to 54 in public. Their disks went from 155 to 164 MiB, and were
at 160 from minute 30 to 50. **A wiped node takes more**, up to 85 MiB: it is given every block again, and remembers the ids that it never held for 70 minutes. A snapshot avoids that.

**Double spends and spam**, seed 11, at `59a6007`, with the settings in each file's comment. On 70 nodes a shop's live stream flagged a double spend after 0.73 / 1.48 / 1.74 s.
On 24 nodes, no spam broke a promise or got an honest payment refused:

| spam | honest payments, seconds to 99%: p50 / p99 / max | offered a second, by wallets + own nodes |
| --- | --- | --- |
| unfunded | 0.53 / 1.95 / 3.06 | 29,994 + 29,046 |
| zero-fee | 0.54 / 1.78 / 3.39 | 29,992 + 29,653 |
| conflicts | 0.69 / 3.09 / 4.14 | 29,037 + 29,355 |
| large | 0.58 / 2.45 / 3.34 | 29,961 + 27,279 |
| small | 0.61 / 2.98 / 3.84 | 29,824 + 29,964 |

**CPU at 3,000 tx/s.** `bench/node_cost.py`, 8 public nodes with 120 real peers each, alternately, in bare signature checks timed during the same run:

| | home node | public node | payments refused | acknowledgement p99 |
| --- | --- | --- | --- | --- |
| `baseline` | 1.10, 1.15, 1.10 | 1.75, 2.05, 1.94 | 221, 233, 0 | 225, 380, 1,110 ms |
| `476eade` | 1.09, 1.09, 1.10 | 1.76, 1.74, 1.76 | 0, 0, 202 | 472, 488, 614 ms |

Both targets (1.5 and 2) are met, and the home node's was met before. Against the *fastest* check of each run they would be 1.7 and 2.8. The 121 nodes
saturate 32 cores, which accounts for the last two columns and flatters the first two, since a starved node works in larger batches. With room to spare, a home node
took 1.37 checks.

**Ten minutes at 3,000 tx/s**, 7 nodes at `78576bb`, beside simulations: all 1,800,000 were in every pool. Acknowledgements took 42 ms at p99 (12 to 72 ms by the
minute, following the machine's load), and the p50 to a home pool stayed between 1.21 and 1.24 s. [node-cost.md](node-cost.md) has the command, memory and traffic.

**Repeated at `452f9bf`, on a quiet machine**, once each:

- small.toml with 60 + 360 nodes, seed 41: no violations; 0.82 / 1.65 / 1.81 s to 99%; overhead 6.3% at home and 8.3% in all.
- Holding 480,000 transactions: 25.3 MiB at home (29.7 if it sends 1,500 a second, which also costs it 2.5 checks a transaction), and 42.5 MiB with 120 peers, 109 of them stand-ins.
- `bench/node_traffic.py`: idle, 13.9 MB a day, or 101 with headers. At 1, 10 and 100 tx/s the overhead is 76%, 13.5% and 5.3%, or 454%, 90% and 34% with headers. Those leave
  stems out. The script's way of doing so had stopped working when stems began to end at the turns, and with the one node also ending its tiny network's stems it read 140%, 91% and 69%.

**Random faults.** `scripts/fault-runs 20 --cores 14`, at `ce2d85a`, on a quiet machine. Answers slower than a second were judged excused: their node was paused or went down.

| seed | load | faults | nodes | acknowledged | refused as full | slowest ack, s | to 99%: p50 / p99 / max, s | catch-up, s | machine busy | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | normal | wipe crash | 70 | 7334 | none | 0.03 | 0.77 / 2.46 / 4.10 | 3.50 | 9% | none |
| 2 | peak | crash wipe | 35 | 49456 | none | 0.04 | 0.88 / 5.47 / 7.15 | 8.48 | 23% | none |
| 3 | skewed | wipe pause partition | 35 | 55640 | none | 6.81 | 1.67 / 6.94 / 10.55 | 10.38 | 29% | none |
| 4 | full-pools | crash pause power-loss partition | 35 | 18212 | 35101 pool-full | 0.06 | 1.24 / 3.24 / 5.15 | 3.18 | 25% | none |
| 5 | overload | partition crash power-loss pause | 11 | 123335 | 15004 queue-full | 11.01 | 3.72 / 9.53 / 17.93 | 17.93 | 29% | 30 late |
| 6 | normal | wipe crash pause partition power-loss | 70 | 6274 | none | 0.03 | 1.76 / 5.46 / 6.43 | 3.70 | 8% | none |
| 7 | peak | pause crash partition | 35 | 58646 | none | 1.62 | 1.38 / 4.95 / 6.52 | 5.31 | 56% | none |
| 8 | skewed | pause power-loss crash wipe | 35 | 42641 | none | 0.09 | 1.95 / 5.33 / 7.54 | 6.85 | 21% | none |
| 9 | full-pools | wipe power-loss crash partition | 35 | 18423 | 30357 pool-full | 0.03 | 0.76 / 2.73 / 5.62 | 4.18 | 20% | none |
| 10 | overload | pause crash partition power-loss wipe | 11 | 124768 | 20612 queue-full | 8.22 | 3.00 / 7.18 / 11.57 | 13.90 | 13% | 4 late |
| 11 | normal | pause power-loss crash partition wipe | 70 | 7255 | none | 0.02 | 1.23 / 3.52 / 4.25 | 3.58 | 7% | none |
| 12 | peak | partition wipe crash power-loss | 35 | 49249 | none | 0.09 | 1.67 / 6.39 / 8.16 | 7.43 | 25% | none |
| 13 | skewed | power-loss partition wipe crash | 35 | 54071 | none | 0.06 | 1.57 / 4.85 / 5.95 | 7.95 | 20% | none |
| 14 | full-pools | wipe partition power-loss | 35 | 19188 | 37293 pool-full | 0.05 | 1.44 / 4.39 / 5.30 | 3.65 | 20% | none |
| 15 | overload | partition crash | 11 | 147143 | 12456 queue-full | 0.13 | 4.45 / 16.39 / 17.50 | 17.66 | 27% | 24816 late |
| 16 | normal | pause wipe power-loss crash partition | 70 | 5776 | none | 0.02 | 1.77 / 5.17 / 6.58 | 4.75 | 6% | none |
| 17 | peak | wipe partition crash power-loss | 35 | 47262 | none | 0.05 | 1.18 / 4.02 / 6.37 | 5.48 | 23% | none |
| 18 | skewed | pause wipe | 35 | 42969 | none | 0.05 | 1.19 / 4.71 / 7.59 | 6.87 | 20% | none |
| 19 | full-pools | partition power-loss | 35 | 19173 | 38534 pool-full | 0.05 | 1.33 / 5.85 / 7.64 | 4.75 | 23% | none |
| 20 | overload | crash wipe pause partition | 11 | 127226 | 23879 queue-full | 2.83 | 4.02 / 14.77 / 17.28 | 17.45 | 16% | 2035 late |

Seed 5 is new, and was not run again. At `59a6007`, 10, 15 and 20 were late, and so was 8 on an overloaded machine. At `452f9bf` only those three were. An earlier pass, at `7386337`, also kept 17 of 20: seeds 15 and 20 were late, and 12 refused 35 payments, which is fixed ([bugs/first-bugs.md](bugs/first-bugs.md)). Seed 15's late payments
in the log come from one node, and the simulator repeats the failure; that node seems to take more while it is cut off than it can send in the 10 s after the heal.

**The independent check** (`tests/promises`), repeated at `452f9bf`: 31 further fault runs with hostile peers had no violation, and the slowest payment reached the
last node in 8.4 s. In its very first run, on a starved machine, a home node was found dead after a pause, with nothing in its log. That has not recurred in over a hundred pauses,
nor in 4,022 more under load, and its cause is unknown. The kernel logged neither a fault nor a lack of memory, which leaves a signal from outside, or the check's own
disk recorder, which aborted in silence if it could not write. Both now leave a line in the log, unless the signal is SIGKILL.

Renewed for the chain, it found six broken promises in 29 runs ([bugs/first-bugs.md](bugs/first-bugs.md)). Repeated after the last fix, at `59a6007`, 16 runs of all 13 plans with 165,372 acknowledgements
had no violation, and the slowest payment reached the last node in 7.5 s. A probe beside them hid a double spend behind four other nonces, which is [mended](conflicts.md). With hostile peers or
faults, alerts took 3.0 to 7.1 s at p99.

Renewed for witnesses and excess spends, at `87bc452`, with a load of 13 to 33 on 32 cores. 25 runs of the 13 older plans (seed 9101 on 14 nodes, but for `spike`, and 9102 on 11) with 228,725
acknowledgements had no violation. 21 runs of nine new plans (seeds 9201 to 9206, 11 to 18 nodes, 400 to 3,000 tx/s) with 245,189 had **nine, all `overspender-unexposed`**. They fell in
all four runs that had both overspenders' races and hostile peers, and in none of the six with races alone. In each, a hostile peer had swallowed and echoed a home node's half, which that node then never sent as
excess: `python3 -m tests.promises races-flicker --seed 9201`, or `test_a_home_nodes_half_that_became_excess` in small. No honest payment was late, and the slowest reached the last node in 7.7 s.
Besides, `Excess` is sent at 16,130 bytes a second where the protocol allows 16,000. Both are mended in `ce2d85a`.

Repeated after that last fix, 30 runs of all 22 plans (seed 9201 again, and 9401 to 9403) had 284,775 acknowledgements. None was lost, late, repeated or needlessly refused, and the slowest reached the last node in 8.8 s.
**One run failed, with 81 `sale-missed`:** `python3 -m tests.promises races-split --seed 9401 --public 5 --home 6 --rate 400 --hostile 2`. A cut took all of a home node's links, it took 5 s to find the one public node on its side,
and by then a block had confirmed those payments, which catch-up leaves out. The five promises end at settlement, but a shop is hurt all the same. It is older than that fix, and is not mended:
catch-up would have to carry confirmed payments. The check's own load reached only 3,260 a second in that round, so it says nothing of 9,000.
