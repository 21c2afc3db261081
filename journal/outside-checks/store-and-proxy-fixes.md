# A check of marks, corrected snapshots and the pace through a proxy

This checks `d4c84f5be` and `b7e90fd58` from outside, with the unchanged programs as separate processes.
Each find showed more than once, and passed with its trigger left out.

## Finds

| find | promise | what | in `749faea0` |
| --- | --- | --- | --- |
| 1 | R4, R19 | One pause of the proxy for 3.5 s, or new circuits that take 2 to 3 s, start the pace on an unlimited line. Hundreds of a burst of 4,000 acknowledged payments then take 10 to 15 s, and some wallets are refused. | No |
| 2 | C2 | A whole snapshot from zeros follows an abandoned or empty part with no number. Its repeat with `"part": 1` drops all later blocks. | No |
| 3 | S11 | An outbox from `a106f72f` notes no branch at its upgrade. A copy from before a fork then brings an undone `confirmed` or `replaced` back. | Yes |
| 4 | S11 | A correction that is just the old last part has the wrong snapshot's mark. Older events or an older outbox then keep that snapshot's verdicts. | It ignored the correction |
| 5 | C13, C15, C18 | More corrections get `204` and change nothing: a numbered one after a repeat in another split, unnumbered ones that drop or add a part, and one that mends only `since`. So does a complete snapshot after an incomplete one of the same block. A numbered repeat of unnumbered parts drops later blocks. | Yes |

## What held

- A live payment's `replaced` stood below a fork and went above it, through kills and older logs, on folders of three releases. Find 3 was the one exception in 18.
- An own sale stayed `seen` when its outbox was lost, unless an older release had witnessed it.
- A payment that came after an incomplete snapshot was never plainly `expired` after a fork, in eight variants with kills. Two boots in a row, 30 to 3,000 minutes fast, disowned no live entry. A fork of an expired payment, a restart and its second listing gave no gap.
- Twelve kills just after the third block kept the chain's time.
- Python's wallet said `unfunded` only at a current ledger, and waited for money that came 2 s late.

## The model's excuses

All 31 were held against the promises. Eight allow something that no promise does, and each of those names a known issue or a limit: refusals and late expiries while the time is in doubt, gaps and deletions under a wrong clock, acknowledgements in a halt, and a missing `height`.
Some are also wider than their comments: `pool-full` under any wrong clock, a missing `height` or an `expired` in place of `replaced` for own payments, and perhaps silence after a reset about any expired `confirmed`.

## Leads

- While the way is backed up, visits that hang are not looked for.
- One pace serves all keys, so recipients may be able to link them.
- TypeScript, bumps, thin lines, an empty pool in a long halt, and a kill inside a correction were not run.
