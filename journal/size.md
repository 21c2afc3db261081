# Where the lines are

**Problem.** src was to shrink from 56,178 lines at `96436352` to about 47,000, and src/store was to halve. At `f615bdb8` src has **64,043**, and src/store without its migrations
has 14,205, from 12,231. Both aims are missed. `git grep -c '' COMMIT -- src` gives the counts, of which nearly a quarter are comments and blank lines.

| folder | before | now | what came, and why it stays |
| --- | --- | --- | --- |
| store/migrations | 1,342 | 2,223 | Formats 1 to 5 must still open. The readers of the old ledger and events moved here when those went to RocksDB. |
| store/events | 1,901 | 2,821 | Two streams (a key's and a watch's), the sales' rows and verdicts, the second copy of followed keys, and a side for each of two threads. |
| store/disk | 2,239 | 2,806 | RocksDB's adapter and options. The pool, the outbox and the marks still need the checksummed files. |
| store/ledger | 2,263 | 2,805 | The old files and the guessing of forks went. Tables, the accounts in memory, and the playback of a step in pieces came. |
| store/marks | 0 | 293 | New: a maker's key and marks. |
| store/pool | 3,531 | 3,447 | It was kept, with its index of cold entries and its repairs. |
| the rest of store | 2,297 | 2,033 | Own payments' records, the outbox, and lookups. Verdicts are now computed. |
| relay/pledges | 0 | 2,100 | New. It replaced the next row. |
| relay/evidence, relay/vouching | 1,911 | 0 | Deleted. |
| relay/fluff | 4,374 | 3,939 | The hunt for missed sales went. Watermarks, and pushes that are shared among peers, came. |
| relay/stem | 1,854 | 2,535 | Hops that answer, further hops, and the intake of stems, which was in relay.cpp. |
| the rest of relay | 5,665 | 6,237 | Admission, links and overload. Splitting relay.cpp cost 440 lines of headers and constructors. |
| node/api | 4,843 | 6,383 | Steps and streamed snapshots, with a parser that runs off the main thread; drafts; drains. Its OpenAPI document has 1,050 lines. |
| the rest of node | 5,397 | 6,296 | HTTP's streamed bodies, the ban list and reloads. |
| cli | 4,414 | 4,662 | Orders that wait for `final`, and requests for payment. The light wallet was kept. |
| link, peers, proxied | 8,986 | 9,643 | The queue of signature checks, a resolver for the static program, the ban list, and the pacing of Tor's visits. |
| tx | 1,588 | 1,855 | Signatures with AVX2. |
| the rest | 3,573 | 3,965 | chain, wire, watch and program. |

**The wrong guess** was that RocksDB would replace the store. It replaced the files of the ledger and of the events. But their rules stayed, rows need codecs as records did, and a commit off the main thread
needs a side for each thread. The pool's log and the two copies of the outbox, which are over a third of the store, were never to move. And what was deleted came back as the code that imports old folders.

## What was tried

| search | found |
| --- | --- |
| Linking an unoptimised build with `-ffunction-sections` and `--gc-sections` | Neither program reaches 17 functions of src. Three were dead. The others are the library's, or let a test see a state. |
| Names that occur once, and members that are only written | Three inline functions, one member, and two constants and a function of the lab. With the row above, about 55 lines went. |
| Runs of six like lines | 127 pairs in the whole tree. None has logic worth sharing in src, lab or the clients: they are lists of members, includes and constants, or tests. |
| Cycles of includes | None in C++, where a test forbids them. One between two modules of the TypeScript client, which is mended. |
| Code for peers older than `96436352` | No message is left that only they send. Six conditions ask whether a peer has a feature bit that `96436352` always states. They stay, since [the protocol](../docs/protocol.md#changing-the-wire) lets a second node lack any bit. |
| Code for older programs | The wallets read old files, and take answers that lack a newer member. That is a line or two in each place, and a wallet that misread its file could pay twice. |
| [Switching off each rule in turn](special-cases.md) | 47 lines. |

So the length is features, and not litter. Each of these would save a thousand lines or more, and break something that users are promised:

| withdraw | lines | what breaks |
| --- | --- | --- |
| Folders of formats 1 to 5 | 2,200 | An upgrade would lose acknowledged payments and shops' cursors. |
| `--send-proxy` | 2,200 | The only defence against a targeted spy. |
| Gateways, and the command line's light wallet | 2,400 | Wallets with no node. |

All three together would still leave over 56,000.

## The relay's wiring

src/relay/relay.cpp had 929 lines, and held the rules for wallets, stems, readiness, links, blocks and both directions of the wire. It now has 335, which build the parts and pass calls on.
Each new part is given references to the parts that it uses, so `Readiness` can't see a stem. Giving each the whole of `Relay::Parts` would have been shorter, but would have hidden who depends on whom.
No call became virtual, and the module is still compiled as one file. The simulator's JSON, without `cost`, was identical before and after in 105 runs: nine scenarios, 54 seeds of four kinds of swarm,
and 42 runs of [the baselines](baselines-in-the-lab.md).

## The manual

docs/ was to have 50,000 words, by `cat $(git ls-files 'docs/*.md') | tr -d '|' | wc -w`. It had 55,600, and has about **55,300**. That aim is missed too.

One pass over every page but those for chains, capacity, the limits and the known issues cut 700 words. Half came from the contract's table of requests, which repeated the pages that it now links to.
Making packed sentences plain cost about as many words as it saved. Then every two sentences were compared by their rarer words. The closest 95 pairs were nearly all the first step of a tutorial, a definition that a page
needs in order to stand alone, or a request's name. What remains is mostly the only statement of a format or a limit: the protocol, the contract, the scenario's keys and the operator's reference are over a third of it.
The tables of the API could go in favour of its OpenAPI document, but a person can't read that as well.
