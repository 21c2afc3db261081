# Tests that failed now and then

**Problem.** Three full runs of the 2,440 tests of real processes each had one or two failures, and never the same. Each test passed alone.

**Method.** The suite ran again and again on eight cores, with 12 to 18 workers, while compilers kept the machine's other cores and its disk busy. CI has half a worker for each core.

## Causes

| test | cause | cure |
| --- | --- | --- |
| A TypeScript client's changes of the pool | The node had drawn port 10,080, from which `fetch` refuses to read. | Claimed ports begin above it. |
| A height that no node has any more | The reader had rightly moved to the spare, and the test waited for it at the first node. | The test sends it there. |
| A huge block fits | The product's fault: a start checked the block's 180,000 signatures. | They are checked before the commit. |
| A cluster's machine rejoins the chain | The disk stalled, and a node rightly refused a payment. | See below. |
| None yet | In `tests/promises`, a killed node's port was free while its peers dialled it, and some nodes came back on it. Selenium freed its driver's port too. | The ports are reserved until the test ends. |

Two earlier failures seem cured: the wiped node of `test_client_watches.py`, and the restored disk of `test_pledges.py`. They passed 120 and 60 runs, with six workers on three busy cores.

## A disk that all tests share

A node that can't sync a payment within its second refuses it, as it promises to. Hundreds of tests demand an acknowledgement, so any stall of the disk could fail one.
In the cluster's run that failed, a sync took 268 ms at p99. A small program that synced 100 bytes ten times a second waited up to STALL s in that hour.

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

RUNS
