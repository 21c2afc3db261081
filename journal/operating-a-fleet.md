# A fleet is drained, reloaded and kept from known spies

A restart refused the wallets that a load balancer still sent, a change of any setting took a restart, and an operator
who knew where spies were could not keep away from them. Ordinary hosts also broke a node in seven ways.

## Draining

| option | verdict |
| --- | --- |
| Launch or send again what is on its way, and answer when it is out | Rejected unbuilt. A node that launches just before it leaves names itself, and the answer's time would show whether it had anything. |
| Close the peers' links at once | Rejected unbuilt. The node needs them to see its payments return, and stems through it would be lost. |
| A new message, under a feature bit | Rejected unbuilt. Released nodes would not move. |
| Say `LedgerStatus` lacking, and otherwise go on as before | **Chosen.** Released nodes already take their slices from others on that word. |

The relay's part is one flag. A test runs the same node with and without a drain, and every peer hears the same messages at the same times, but for that word and keep-alives.
Quiet links are not told, so no sender changes its first hop sooner than a stop would make it.

Twenty public nodes were restarted in turn behind a load balancer, once for each row, on three busy cores. `tests/process/rolling_drain.py 20 RATE` runs on loopback. `python3 -m tests.soak.drains 7701` has round trips of 40 to 160 ms.

| run | payments a second | payments | refused or failed | p50 / p99 / max, in seconds |
| --- | --- | --- | --- | --- |
| Loopback, a stop alone (`--no-drain`) | 100 | 6,085 | 10, as connections | 0.05 / 0.09 / 0.40 |
| Loopback, a drain first | 100 | 37,208 | none | 0.05 / 0.07 / 0.57 |
| The same | 200 | 74,863 | none | 0.05 / 0.08 / 0.66 |
| The same, on two cores | 100 | 36,768 | none | 0.05 / 0.09 / 0.66 |
| Round trips, a stop alone | 200 | 15,558 | 21, as connections | 0.23 / 0.57 / 0.99 |
| Round trips, a drain first | 200 | 76,399 | none | 0.23 / 0.34 / 0.98 |

Every drain gave `204`. The gain is the wallets'. The slowest payment is no quicker. The p99s can't be compared, since restarts come five times as often without a drain.

A wrong guess: that the outbox's size is what remains. It lets go of a guest's payment once the node's own pool has it, even with no peer. Those are now counted while the node is not ready.

## The ban list

The sockets enforce it, since every kind of link passes there, and only there is a name's address known. That alone would leave discovery spending its dials on banned addresses, and
would keep a banned first hop's place for an hour, or a week. So the address book, the quiet hops and the proxy's recipients forget them too. The weekly limit on new hops guards against strangers, and a ban is the operator's own act.

The ranges are merged and sorted once, so a look-up is a binary search. IPv4 is kept apart from IPv6, or `::/0` would ban everybody.

With 100,000 ranges, a banned link had ended 57 ms after SIGHUP, in each of three tries. A reload reads its files on another thread, and changes nothing unless both are sound. It refuses a pipe: `--ban-list <(curl ...)` would read as empty the second time, and lift every ban.
`outbound` still needs a restart, since the quiet hops and the book's size follow from it.

## Why a payment was slow

The relay notes when it acknowledged an own payment and how often it gave it to a first hop. It had the time at which a peer first showed it already. The node keeps that in memory once the payment is retired.
In the record on disk it would outlast a restart, but would change the format, and keep more of what gives a sender away.

The newest block's hash is a number in the metrics, its first 48 bits. As a label it would make a new series for each block. No alert watches the makers' sheets, since a node that follows no key may get none.

## Ordinary hosts

| fault | cure | not chosen |
| --- | --- | --- |
| The static program died of the host's NSS modules | c-ares, when the program is static | c-ares always: the Debian package would lose mDNS and LDAP names. |
| A scrape waited 5.8 s for a hung disk, and so did wallets | A thread measures the free space every second | The pool's own figure, which is stale on an idle node. |
| At a limit on threads the node started again | Work is done in place, or later | Asio's `thread_pool` as it was: its constructor joins the threads that it did get, which never end. |
| On SMB the node did not start | A lock on a byte past the end of `api.address`, and `flock` too where that leaves the file readable | Writing through the locked descriptor: nobody else could then read the address. |
| As PID 1 it outlived its fatal signals | It exits with 128 and the signal's number | |
| Four nodes behind a seed's port proxy knew only the seed | Each names the address that it dials from, if that is on the internet. They then had five peers each. Otherwise the seed warns. | |
| A seed at a NAT64 or reserved address gave no peer | They count as their IPv4 address, and as private. Once a dial has gone through NAT64, IPv4 nodes are tried that way too. | A network's own NAT64 prefix serves only for its seeds. |

## The packages

The tutorials could not be followed on the packages. Two need the lab, which no package had, and all four began in a clone.
The lab and the Python client now have Debian packages. The lab looks for its nodes in its own folder, so it lives in `/usr/lib/larkspur`, behind a link.
A static lab for the tarball was no option, since it can't simulate or judge. So the tarball serves only operators and the clients' users.

The price is that `make deb` also compiles the lab. That is too slow for every run of the tests, so `test_packages.py` takes the files from the ordinary build, by the packages' own lists.
It costs about three minutes of one worker. It can't see what only Debian's flags break, as they did one unchecked result in the lab's shim. `LARKSPUR_DEBS` gives it the real packages.

## What a newcomer's check showed

| what | result |
| --- | --- |
| The fourteen scripts of everyday faults, unchanged | None shows its fault. Each kind has a test: `test_hosts.py`, `test_dist.py`, `test_web_wallet.py`, `test_python_connections.py`, `test_wallet_books.py`, the two `test_wallets_*.py`, and `HttpServer`'s. Vanished readers' places were free after 72 s. |
| The four tutorials, on the real packages unpacked into a folder | They print what they show. lintian has no warning, and no packaged file names the clone. |
| The chain's tutorial, with a pause of two minutes | It hung, and [is mended](embedding.md#a-mempool-for-another-chain). It now outlasts one of four. |
| The demo's page in Chromium | `test_demo.py` passes its 16 tests. |
| The unit's `ExecReload` and `ExecStop` lines, at a real node | A bad ban list fails the reload and changes nothing. The drain succeeds, and after a crash it fails at once, so it delays no restart. This is now a test. |
| The unit's sandbox, by `strace` of a start, a block, a payment, a reload, a drain and a stop | It allows all 77 of the node's system calls, and its kinds of socket. No memory is both writable and executable. |
| 149 copies of a configuration, a ban list, a scenario and three files of wallets, saved or mistyped as people do | None was misread. Each refusal names its cause. A ban list with quotes or a second column is refused at its first line. |

Two empty files are taken at their word. An empty ban list lifts every ban, and the log gives the count. An empty scenario runs the defaults, which are 14,000 nodes.

**Not shown.** The unit has not run under systemd since it gained its drain and reload, so nothing has tried `DynamicUser` with those two commands.
The two new packages were unpacked and never installed, so neither their `Depends` nor the Python client's `prerm` has run. `scripts/try-clean-root` does not install them either. No real NFS or SMB share was used.
