# Operating it: metrics, the package, and a new user's first run

## Metrics that show no stem

The rule was "no metric counts a stem", and `larkspur_peer_bytes_total` kept it in letter only. On a quiet node one stem moves it by 300-odd
bytes, so whoever reads the metrics sees each stem pass, and its size. Metrics travel further than the API does: into a shared Prometheus, or a hosted one.

- *Leave the bytes out.* But bandwidth is the first thing that an operator asks about.
- *Subtract the stems' bytes.* The links count encrypted frames that mix both, and the framing would still show.
- **Count in steps of 64 KiB**, and CPU time in hundredths of a second. A stem then moves the counter once in two hundred times, and a keep-alive may as well have.

The test passes 20 stems through a node and demands that no metric of ours changes; with exact counts it fails. It is no defence against a reader who
can also send traffic to bring the counter to the edge of a step. We left out the outbox's size, embargoes fired and the like, useful as they would be.
`larkspur_submissions_total` stays, though it tells when a node's wallets paid: nobody can run a node blind to its refusals. The guide says so.

A labelled counter that first appears at 1 has no increase, so the refusals that alerts watch start at zero.

## The package

debhelper and not CPack, for Debian's compiler hardening, library dependencies and systemd scripts; lintian has no error or warning. `DynamicUser`
leaves no account to make or remove. `systemd-analyze security` gives the unit 1.1 of 10. `sd_notify` is written out, at ten lines, rather than linking
libsystemd into a program that faces strangers.

Checking the unit's text proves little, so `scripts/try-clean-root` boots systemd in a container and has the node pay, be upgraded, be killed and be purged
under it. That found a bug that lintian and `systemd-analyze` had both passed: **purging left the node running**, on a deleted folder, because
`dh_installsystemd --no-start` also leaves out the stop.

Debian ships `promtool` only with the Prometheus server, which starts when it is installed. A test suite should not leave a server on its user's
machine, so `make test` unpacks that package into `build/tools`. Grafana is not in Debian: each of the dashboard's queries is run in Prometheus
against a real node, but Grafana itself has never loaded the file.

## A new user's first run

`scripts/try-clean-root`, on two cores of a busy machine, beside a fast mirror:

| | wall | CPU | of the wall time |
| --- | --- | --- | --- |
| `make demo` | 332 s | 596 s | 20 s of packages, 292 s of compiling, and 20 s of demo |
| then `make test` | 994 s | 734 s | 240 s of packages and compiling, 89 s of unit tests, 662 s of real processes, which mostly wait |
| the same two with the chain's seam, the pages and their tests, on a busier machine | 439 and 1,268 s | 651 and 873 s | `make test` failed: the promises' checker did not know `402` yet |

`make demo` now installs only the compiler and the libraries, and builds only the two programs. What is left is the compiler. On every eighth source file
it took 82 CPU-seconds, and 43 only to parse; `-g0` saved nothing measurable, and `-O1` a fifth. Precompiled headers could save up to half, and were not tried:
clang-tidy reads the same compile commands, and can't read g++'s.

Running the README from its own text showed that its first payment could not be pasted: `KEY` was to be filled in by hand, and `wallet pay --data` raced the node that the line before had started. It now waits
up to 3 s for the node.
