# A check of the repairs, pinned keys, spare peers and gaps

This checks `cad4a0d2` and then `d3037c89` from outside, with the unchanged programs as separate processes.
Each find showed three times, and passed with its trigger left out. The scripts of finds 1 to 5 pass at `d3037c89`.

## Finds

| find | promise | what | at `831a808e` |
| --- | --- | --- | --- |
| 1 | C1, O4, S13, S18 | Reads fail for 0.3 s at a start, and a sound ledger, events and watches are deleted. | No |
| 2 | C9, C11, C16 | After a forced reset, a chain without hashes goes on with its snapshot. The node takes it, and calls funded payers `unfunded`. | It does not start. |
| 3 | R27 | A pinned key marks the connections that carry a node's payments through its send proxy. | No |
| 4 | O4 | A `link.secret` that can't be read is overwritten, with no log line. | No |
| 5 | O11 | After a leap of the seqs, `read_again_after` gets `409`. | No |
| 6 | C2, C5, C9 | The fix for 2 keeps refusing a right snapshot of every account, and still takes a stale one whose `since` is 0. | It does not start. |
| 7 | S8, S10 | A holder at 8 kbit/s is dropped as silent again and again, and its sales become a gap. | Yes |

## What held

- **About 1,100 damaged folders**, 76 of them at `d3037c89`. Up to four files were flipped, zeroed, cut, emptied, removed or made unreadable, and up to six starts were killed. No id or `seen` came twice, no `seq` changed its meaning, the own payment got out, and each reset gave its gap. About 100 cases ended early, most on a passing `relaying` or on damage to both copies of `format`. The other exceptions are under the leads.
- **Python's `Watch`**, today's and that of `a106f72f`, missed no sale across a lost pool, ledger or events.
- **A passing read error in a running node** cost no event.
- **25 stalled reads under load**, 12 with SIGTERM. The slowest answer took 0.91 s, and all 2,950 acknowledged payments got out.
- **Small folders of all three releases** opened whole. Their nodes link to new ones, and a pinned dial to them fails.
- **Twelve nodes in one to four network groups**, through 28 rounds of kills and wipes. Each had three peers or more, and payments took 2.3 s at most. That is with `--dial-from`; without it, on one machine, callers were not learned and the network split.
- **Gaps beside slow or frozen peers.** From 1,500 bytes a second up, all sales and the one true gap came within 24 s, with up to three of four peers frozen.
- **The plan `quiet`** passed once.

## Altered tests

- **Looser, by design:** O4 in promises/LIST.md and the probe `damage` now allow lost blocks after `ledger-reset`, and an id under a second `seq` after a `409`. So does test_disk_trouble.py. That weakens O4 and R15 of `a106f72f`. The probe is stricter in that a refused start fails.
- **Looser:** gaps_test.cpp lost its slowest speed (find 7). pool_crash_test.cpp lost its sweep of power cuts before damage, along with the mechanism that it tested.
- **As strict as before:** address_book_test.cpp, outbound_selector_test.cpp and wiped_peer_returns.py. promises/checker.py excuses `first-hop-away` only while every honest hop is away.
- **Stricter:** known_issues/runs.py.
- The changes to secure_channel_test.cpp were not read.

## Left out, and leads

- Power cuts, full disks and large folders during a repair. Pinned keys with discovery. Payments that wait for `--send-proxy`, and absences in `address-book`, were only read.
- By the code, an absence is saved in whole units of two hours, rounded down. So a node that restarts more often than that never forgets a dead address.
- The loss of the newest `events-*` file is not logged, also at `831a808e`. A watch loses the keys that were added in it, and an older cursor gets no gap. limits.md tells raw readers to add their keys again at each new `run`.
- With one file of events missing and the next one empty, the node does not start, and calls its own file a stranger's. Nor does it with one manifest unreadable and the other empty.
- One repair of the pool that followed a killed one logged "Nothing is lost", though the segment had been removed.
- After a reset of the ledger, own payments that were in the pool show as `relaying` for a moment. Whether they are sent again, which could name their sender, was not checked.
