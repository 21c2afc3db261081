# Fuzzing

libFuzzer under ASan and UBSan, with libstdc++'s assertions. [docs/hardening.md](../docs/hardening.md#fuzzing) says what each target
checks. Coverage is that of the kept corpus, over the files that `scripts/fuzz` names for the target (`scripts/fuzz coverage`).

| target | CPU-minutes | inputs | kept | lines | branches | findings |
| --- | --- | --- | --- | --- | --- | --- |
| transaction | 30.0 | 84 million | 18 | 91% | 82% | |
| message | 30.0 | 198 million | 99 | 100% | 95% | |
| link | 30.2 | 4.0 million | 120 | 60% | 52% | |
| socks | 30.0 | 346 million | 40 | 100% | 100% | |
| http | 30.0 | 717,000 | 253 | 88% | 75% | |
| store | 30.9 | over 1.4 million | 77 | 90% | 72% | |
| scenario | 30.0 since the last fix | 7.3 million | 262 | 97% | 91% | two, fixed: [bugs/first-bugs.md](bugs/first-bugs.md) |
| config | 30.0 | 13 million | 212 | 96% | 91% | |
| relay | 30.3 | 207,000 | 345 | 98% | 94% | |
| discovery | 34.2 | 1.2 million | 248 | 98% | 92% | |

The code changed during the runs, and the targets were rebuilt
as it did, so only `socks` and `scenario` spent all their minutes on one commit. `link` plays the far end of an accepted socket, and its files also hold
dialling and writing, which it does not drive. `http` could not get a payment accepted in about its first 18 minutes, since the API reads the
real clock; an input's expiry now counts from the present.

## Getting past the gates

No mutation finds a signature, an authenticator or a checksum, so a target that is fed plain bytes tests the first `if`. Each of
these targets holds the key instead: the input may have its transaction signed, its frame sealed, or its file's checksums made right.

For the relay the gate is meaning: an offer matters only if a later body matches it. Its input picks from a fixed stock of
transactions, with one pair whose short ids collide, and may have a stranger answer the relay's last request truly. Time jumps from
deadline to deadline, where the unit tests' network steps by the millisecond. It still runs only about 110 histories a second.

## What was found

Nothing in the node. The faults of [budgets.md](budgets.md) were all found by reading: a fuzzer looks for one bad input, and those
were good inputs, repeated. No bug was planted to measure what these targets would catch.

The corpora are minimised by edges alone, not by how often each is taken, and packed, one archive a target: 135 kB in all.

At the end of step 8, the two new targets and the one whose code had changed ran again, ten processes each on one corpus: `chain` for 32 CPU-minutes (81,759 inputs),
`discovery` for 32 (554,042) and `block` for 32. Nothing was found. Their coverage was not measured again.

After [a change to whom a lone node dials](discovery.md#a-small-side), `discovery` had more than 64 dials under way within a minute. There is now one limit on them all, and 4 more CPU-minutes found nothing.
