# Tests that failed now and then

**Problem.** Three full runs of the 2,440 tests of real processes each had one or two failures, and never the same. Each test passed alone.

**Method.** The suite ran again and again on eight cores, with 12 to 18 workers, while compilers kept the machine's other cores and its disk busy. CI has half a worker for each core.

## Causes

| test | cause | cure |
| --- | --- | --- |
| A TypeScript client's changes of the pool | Probably its node had drawn port 10,080, from which `fetch` refuses to read. That fits, but the port was not recorded. | Claimed ports begin above it. |
| A height that no node has any more | The reader had rightly moved to the spare, and the test waited for it at the first node. | The test sends it there. |
| A huge block fits | The product's fault: a start checked the block's 180,000 signatures. | They are checked before the commit. |
| A cluster's machine rejoins the chain | The disk stalled, and a node rightly refused a payment. | See below. |
| A cluster's nodes discover each other | The stand-in chain holds a key's payments behind a turn that its wallet skips, as one does if its node is 0.2 s late with a block. Two such turns left 22 of 180 unconfirmed. And a payment that waits out its embargo needs 6 s to be in a block, but had 5. | Each wallet has 1,000 keys, and the run ends 8 s after its load. |
| The promises hold with a chain | A step got an unexpected `409`, whose code was not recorded. The test's feeder took the second try of a fork from the chain's newest branch, but with the keys that the node had asked for at the first. That fits, and was not reproduced. | Both tries go to one branch. |
| No flood makes the node forget a sale, under the sanitizers | It took 47 s on a busy machine, and the store's tests called 30 s a hang. | They wait five minutes. |
| None yet | In `tests/promises`, a killed node's port was free while its peers dialled it, and some nodes came back on it. Selenium freed its driver's port too. | The ports are reserved until the test ends. |

Two earlier failures seem cured: the wiped node of `test_client_watches.py`, and the restored disk of `test_pledges.py`. They passed 120 and 60 runs, with six workers on three busy cores.

## A disk that all tests share

A node that can't sync a payment within its second refuses it, as it promises to. Hundreds of tests demand an acknowledgement, so any stall of the disk could fail one.
In the cluster's run that failed, a sync took 268 ms at p99. A small program that synced 100 bytes ten times a second waited up to 0.5 s in that hour.

**Decision.** The tests' files are in `/dev/shm`, as those of `tests/promises` already were. No test of real processes loses power on a real disk, and those that need a slow disk make one.

**What it costs.** Syncs are quicker than on any disk, so a kill less often lands inside one. The C++ tests of the store and the two runs of `capacity` in `make test-races` still use the real disk. `--basetemp` puts the others there.

| considered | why not |
| --- | --- |
| Sending a refused payment again | That would hide a needless refusal. |
| Excusing a refusal when the lab sees a slow sync | It is a new excuse in a judge, and helps only the lab's tests. |

## Guesses that were wrong

- **The turn of a minute.** Expiry dates are whole minutes, and a test of one second meets a turn once in 60 runs. So the wall clock of each test and of its processes was shifted, to make the minute turn at a random moment of that test. All 2,248 tests of under 12 s passed.
- **The sizes that only a large machine runs.** The siege and the runs of `test_under_faults.py` grow with the cores. At the sizes for 32 cores they all passed on eight, two at a time, the spike too.
- **C++ tests on real time.** Those of `link`, `testnet` and `dev` passed 17 to 30 times each, and those of `node` 8 times, at the lowest priority and a load of about 70.

## Full runs

| commit | files | workers | seconds | failures |
| --- | --- | --- | --- | --- |
| `b9bb2ddb` | on the disk | 12 | 685 | the cluster's refusal, and the reader at the spare |
| `68d6592f` | in memory | 12 | 605 | none, but for a page that the index lacked |
| `b9a39d15` | in memory | 12 | 595 | none |
| `8f4ca2ad` | in memory | 18 | 533 | none |
| before `e4d2ec7c` landed | in memory | 18 | about 600 | the cluster's discovery and the siege, besides tests that were not yet ported |
| `8ad12609` | in memory | 18, and up to 6 more | 644 | the promises with a chain, and 40 nodes of the lab that had no CPU, besides 17 that failed every time |
| `e9c30c2d` | in memory | 14, on 32 cores at a load of over 100 | 507 | none |

## What remains

- **The siege** failed once, with 18 workers on eight cores. Its victim hung up on an honest home node, which had just said that it could not keep up. Why is not traced, since a node logs that only at the debug level.
- **The lab's runs are held to the clock.** With 22 workers on eight cores, of which the host took a quarter, nodes answered late and the judge rightly said so. They need a machine that does nothing else.
