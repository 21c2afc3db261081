# make          the node and the lab, in build/
# make demo     a network of real nodes on this machine, and its live page, until Ctrl-C; FLAGS=... go to the lab
# make check    the unit tests and a few real nodes: three minutes on eight cores, once built
# make test     everything that CI runs
# make test-races   real nodes under load, with the thread sanitizer
# make test-known-issues   the slow tests of open bugs, which are expected to fail
# make deb      Debian packages of the node, the library, the lab and the Python client, in build-deb/
# make dist     a static tarball and a container image of the node, in build-dist/
# make bench    the benchmarks
# make figures  the simulator's figures in the documents, again: nine CPU-hours; FLAGS=--help has less
# make static   static programs for the machines of a cluster, in build-static/
# make fuzz     30 CPU-minutes for each fuzz target; scripts/fuzz has more
# make format   lay the code out;  make lint   check its layout, and run the linters and type checkers
#
# Each first installs the Debian packages that it lacks. `JOBS=N` sets how much runs at once.

JOBS ?= $(shell scripts/count-jobs)
JOBS := $(JOBS)
PYTHON ?= /usr/bin/python3
CODE = $(shell find include src lab tests bench fuzz examples -name '*.cpp' -o -name '*.hpp')
PYTEST_FOLDERS = tests/tree tests/process tests/promises
QUICK_PROCESS_TESTS = $(patsubst %,tests/process/test_%.py,submission durability chain cli dev)
# A test of real processes runs several nodes, and some hold them to the clock.
TEST_WORKERS = $(shell expr $(JOBS) / 2)
CTEST = ctest --parallel $(JOBS) --timeout 600 --output-on-failure --no-tests=error
TEST_TIMES = Testing/Temporary/CTestCostData.txt

# The sanitizer build and clang-tidy on older files each compile everything again, which is too slow for a small machine.
# So they and the static build are off below 8 jobs. What they catch was not measured. Set THOROUGH=yes before you send
# a change. journal/build-time.md
THOROUGH ?= $(shell test $(JOBS) -ge 8 && echo yes)

ifndef SIDE_BY_SIDE
.NOTPARALLEL:
endif
.PHONY: all demo check test plain-lane building-lane linting-lane sanitized-lane racing-node test-unit test-process test-simulated test-asan test-tsan test-races test-known-issues asan tsan bench figures fuzz format check-format lint lint-packages \
        deb dist test-dist static test-static configure packages test-packages analysis-packages clean

all: configure
	ninja -C build -j$(JOBS)

demo: configure
	ninja -C build -j$(JOBS) larkspur larkspur-baseline larkspur-lab
	build/larkspur-lab testnet $(FLAGS)

# `Swarm` and `Teeth` simulate whole networks on many seeds.
check: test-packages configure
	ninja -C build -j$(JOBS) all unit_tests
	$(CTEST) --test-dir build --exclude-regex 'Swarm|Teeth' --progress
	$(PYTHON) -m pytest --quiet --numprocesses=$(TEST_WORKERS) tests/tree $(QUICK_PROCESS_TESTS)

# The tests that hold real nodes to the clock must not share the machine with a compiler.
ifneq ($(THOROUGH),yes)
test: test-packages test-unit test-simulated test-process lint
	@echo "Left out the static build, the sanitizers and clang-tidy on older files: 'make test THOROUGH=yes' runs them."
else
test: test-packages
	$(MAKE) --jobs=2 SIDE_BY_SIDE=yes THOROUGH=yes sanitized-lane linting-lane
	$(MAKE) test-process test-static test-dist test-races
endif

# What is held to no clock runs two lanes at a time, which share no build folder. Each fills the cores that the other's
# last few jobs leave idle. The sanitized tests wait for the plain ones, by whose times they are ordered.
LANE = --jobs=1 SIDE_BY_SIDE= JOBS=$(shell expr \( 3 \* $(JOBS) + 3 \) / 4)
plain-lane:
	$(MAKE) $(LANE) test-unit test-simulated
building-lane:
	$(MAKE) $(LANE) static racing-node asan
linting-lane: plain-lane
	$(MAKE) $(LANE) lint
sanitized-lane: plain-lane building-lane
	$(MAKE) $(LANE) JOBS=$(JOBS) test-asan

test-unit: configure
	ninja -C build -j$(JOBS) all unit_tests benchmarks
	$(CTEST) --test-dir build

test-simulated: test-packages all
	$(PYTHON) -m pytest --numprocesses=$(JOBS) tests/known_issues

test-process: test-packages all
	$(PYTHON) -m pytest --numprocesses=$(TEST_WORKERS) --durations=20 $(PYTEST_FOLDERS)

test-static: all static
	LARKSPUR_MACHINE_LAB=$(CURDIR)/build-static/larkspur-lab $(PYTHON) -m pytest --numprocesses=$(TEST_WORKERS) \
	  tests/process/test_cluster.py

test-dist: test-packages all dist
	LARKSPUR_DIST=$(CURDIR)/build-dist $(PYTHON) -m pytest tests/process/test_dist.py

asan tsan: packages
	cmake --preset $@ --log-level=WARNING
	ninja -C build-$@ -j$(JOBS) unit_tests

# Given the times of the plain build's tests, CTest starts the longest first. The timeout is only for a test that hangs.
# The longest simulation takes ten minutes under the sanitizers, beside the other lane.
test-asan test-tsan: test-%: %
	test ! -f build/$(TEST_TIMES) || install -D -m 644 build/$(TEST_TIMES) build-$*/$(TEST_TIMES)
	$(CTEST) --timeout 1800 --test-dir build-$*

# Real nodes under load. Only they have the sanitizer, and the plain lab drives them. A report ends the node, and so
# fails the test. No load is light under the sanitizer.
RACING = build/larkspur-lab capacity --program build-tsan/larkspur --seconds 3 --accounts 5000 --block-every 1
test-races: export TSAN_OPTIONS = halt_on_error=1 log_path=$(CURDIR)/build-tsan/race
test-races: test-packages all racing-node
	rm -f build-tsan/race.*
	LARKSPUR_BUILD=$(CURDIR)/build-tsan $(PYTHON) -m pytest --numprocesses=$(TEST_WORKERS) tests/process/test_cores.py \
	  -k "not starts_no_worker" && \
	  $(RACING) relay --rate 2000 --peers 16 -- --signature-check libsodium && \
	  $(RACING) wallets --rate 1000 --one-at-a-time --restart || { cat build-tsan/race.*; exit 1; }

racing-node: packages
	cmake --preset tsan --log-level=WARNING
	ninja -C build-tsan -j$(JOBS) larkspur

test-known-issues: test-packages all
	$(PYTHON) -m pytest -rxX tests/known_issues/slow*.py

bench: configure
	ninja -C build -j$(JOBS) benchmarks
	for program in build/bench/*_bench; do $$program || exit; done

static: packages
	cmake --preset static --log-level=WARNING
	ninja -C build-static -j$(JOBS) larkspur larkspur-shimmed larkspur-lab

dist: packages
	@scripts/install-packages Scripts
	cmake --preset static --log-level=WARNING
	ninja -C build-static -j$(JOBS) larkspur
	scripts/build-dist

deb: packages
	@scripts/install-packages Packaging
	JOBS=$(JOBS) scripts/build-deb

figures: all
	scripts/results $(FLAGS)

fuzz: analysis-packages
	JOBS=$(JOBS) scripts/fuzz run

format: test-packages
	@clang-format-19 -i $(CODE)

check-format: test-packages
	@clang-format-19 --dry-run --Werror $(CODE) || { echo "'make format' fixes these."; exit 1; }

lint: check-format lint-packages configure
	scripts/lint --jobs $(JOBS) $(if $(filter yes,$(THOROUGH)),--thorough)

configure: packages
	cmake --preset release --log-level=WARNING

packages:
	@scripts/install-packages Building Libraries

# All at once and first, so that sudo does not ask for a password in the middle of a long run.
test-packages: lint-packages
	@scripts/install-packages Building Libraries Tests Servers

lint-packages: scripts/linters/node_modules clients/typescript/node_modules
	@scripts/install-packages Linters

%/node_modules: %/package-lock.json
	@scripts/install-packages Linters
	npm --prefix $* ci --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error
	@touch $@

analysis-packages:
	@scripts/install-packages Building Libraries Analysis

clean:
	rm -rf build build-static build-asan build-tsan build-fuzz build-coverage build-deb build-dist
