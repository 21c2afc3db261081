# Build time

**Problem.** A cold `make` took 20 CPU-minutes at 5504196, and a newcomer with two cores waited 11 minutes. Each of about 200 small files
compiled Asio, Beast, Boost.JSON or the relay's headers again.

**Decision.** Each module is compiled as one file, which is called a unity build. The figures are user plus system time with
`CCACHE_DISABLE=1`. The machine's 32 cores had a load of 20 to 50, which inflates them.

| | CPU-minutes |
| --- | --- |
| file by file (`-DLARKSPUR_UNITY=OFF`), just before c030c39 | 13.5 |
| one file for each module, the same code | 5.0 |
| `make JOBS=2` at 115c8a0, which took 2.6 minutes | 5.1 |
| the unit tests and benchmarks on top, which are still compiled file by file | 9.9 |

The 20 minutes were measured on another day, so 13.5 is the fair comparison. The largest compiler needs 1.3 GiB, within the 1.5 GiB that
`scripts/count-jobs` allows for each.

**What it costs.**

- An edit compiles its whole module again: 20 s for `relay`, and 36 s for `testnet`, the slowest. So a machine with many cores gains little.
- A module's files share their private names. About twenty had to be renamed.
- One private name hid a header's function from the files after it. That happened to be an error, but a hidden constant would not be.
  `tests/tree` now looks for those.
- clang-tidy needs a command for each file. Each module has a second target for that, which nothing builds.

| considered | why not |
| --- | --- |
| Unity builds of the tests | Four test programs did not compile, since their files use the same names for their helpers. Every new test would risk that. |
| Tests at `-O1`, with a precompiled header | On three test files, 23 CPU-seconds became 17, and `-O1` alone gave 18. The header also needs ccache's checks loosened. |
| Tests at `-O0` | 20 CPU-seconds on the same three, and the tests would run slower. |
| One Beast client for the node's commands and the lab | Not tried. One blocks and has timeouts, and the other keeps many requests open and must not time out. |
| Compiling Asio and Beast separately, or cold code at a lower level | Not tried, since the target of 8 was met. |

## The time of `make test`

**Problem.** It took 16.5 minutes on 32 cores, with a limit of 20. Its stages ran one after another. For six and a half minutes real processes mostly waited, and the cores were idle.

**Tried, and undone.** With 24 cores or more, the sanitizers' build and clang-tidy ran during those tests, at the lowest priority. That should have saved about four minutes.
But the tests of real nodes are held to the clock, and must not share the machine with a compiler. So `e1b15b81` put the stages back in turn.

**Kept.** The sanitized tests start longest first, by the times that the plain ones have just taken. The longest takes three to four minutes, and used to start late.

Starting the long fault tests first was considered, and left. They run almost alone, and they are held to the clock.

**Later: two lanes.** By `96436352` a run took 35 to 42 minutes. The stages that no clock holds now run in two lanes, each with three quarters of the cores: the plain build, its tests and the linters in one, and the static and sanitized builds in the other.
The tests of real nodes still run alone, on three workers for every eight cores in place of two. With twenty workers on 32 overloaded cores they took 11 minutes, and what failed by timing was traced to races.

**Later: the order of things.** The aim was 25 minutes. These are the stages of two runs on 32 cores, in minutes. The first had a warm compiler cache for the plain build, and the second for all.

| | `ec3dab51` | `b9bb2ddb` |
| --- | --- | --- |
| the plain build, its tests and the known issues | 3.8 | 4.5 |
| then clang-tidy and the other linters | 7.3 | 9.3 |
| beside those, the static and sanitized builds | 9.8 | 0.8 |
| then the sanitized tests | 8.8 | 17.1 |
| the tests of real processes | 11.0 | 11.3 |
| the static programs, the tarball and the races | 1.7 | not reached |

In the second, the sanitized tests began before the plain ones had left any times. So the longest started late, and the last four minutes had a few tests on 32 cores. One took 590 s, of the 600 after which CTest ends it.

| change | gain |
| --- | --- |
| The sanitized tests wait for the plain ones, and then get every core. They may take 30 minutes each. | Not measured. About 3 minutes with a warm cache, and 1 without. |
| Each file's tests of real processes are spread over the run, and their files are [in memory](flaky-tests.md). | From 685 s to 605 and 595, with 12 workers on eight cores. |
| One worker for two cores, in place of three for eight | Not measured on 32 cores. A model of xdist's scheduler, given one run's durations, goes from 550 s to 420. |

That should make about 24 minutes with a warm cache, and 30 from cold. So **the aim is missed** from cold. Until the real processes begin, every core is busy, and only less work would help.

| considered | why not |
| --- | --- |
| Starting `tests/promises` first | The model gave 690 s, against 650 before. A worker gets 50 neighbouring tests at once, so one would have all the long ones. |
| A list of the longest files, to start early | It gained under 10 s in the model, over spreading alone. |
| Fewer seeds under the sanitizers | The swarms and `Teeth` are 5,400 of their 12,550 s, or nearly 3 minutes of all cores. But rare paths are where a sanitizer finds bugs. |
| clang-tidy on each module as one file | Not tried. It might save a minute, and some checks read only the main file. |

## A quick loop

**Problem.** By `185ce3b3`, `make test` took 23 minutes on 32 cores. Nobody runs that after each edit.

**Decision.** `make check` runs the C++ tests, the tests of the tree, and five files of tests on real nodes. The aim was three minutes on eight cores, once built.

All 2,155 C++ tests took 148 s there, which left too little for real nodes. Two fifths of their time went on the suites named `Swarm` and `Teeth`, which simulate whole networks on many seeds.
`make check` leaves those to `make test`. It took 168 and 162 s in two runs, on eight cores of a machine whose load average was 43 to 66.
At `8570c259` it took 154 s on eight quiet cores. `.ci/run` took 30 minutes there, with a warm compiler cache and other work beside it for part of that time.

## The disk that `make test` needs

**Problem.** A run of `749faea0` failed as it linked the last sanitized test, on a machine with 11 GB free. It needs about 14: 7.1 for the sanitized build, 3.5 for the others, and 2.8 for the folders of the tests of real nodes.

**Decision.** The sanitized programs are linked with compressed debug sections and at a fixed address. One of them fell from 306 MB to 239 by the first, and to 177 by both. The build takes 5.1 GB, and a report still names its lines.
`--gc-sections` saved nothing more. CONTRIBUTING.md states the room that a run needs.
