# Remedies, restores and other chains

This checks `54622ff0` from outside, with the unchanged programs as separate processes, and an embedder's program that was built by the guide. Long waits were made by moving clocks.

## Found

Each showed three times or more, and passed without its trigger. The causes were found by reading.

| promise | what | harm |
| --- | --- | --- |
| S8, S13, N13, O4 | A backup of a running node is unpacked over its folder, where a newer file of events stays. Nothing is logged. | A key's stream answers only `503`. A watch loses a key and its sale, with no gap. |
| L7, C14 | An embedder's chain has no `is_spent`. An incomplete snapshot skips the block of a transaction, with or without a reset. | It is plainly `expired`, and never `unknown`. |
| C18, S1, S11 | A snapshot has zeros as its `parent`, and no `hash`. It gets `204`, and is laid over the old ledger. | An unfunded sale counts past 10 s, and a false `confirmed` stays. |
| L7, A3 | The guide's `QuotaPolicy` sets `checks_accounts`, but its accounts show no spent number. | After 100 MB of traffic, a confirmed note's rival is taken and relayed. |

## What held

- **240 rounds of remedies** amid forks and snapshots in parts, under four policies: kills, moves, wipes, restores into an empty folder, removed files, and changes of role.
- **410 rounds of upgrades** from all three releases, in mixed networks, but for the first lead.
- **90,000 confirmed payments** came through resets, a replay, a removed pool and a restore, within 6 s each.
- **116 of 124 trials with absences** of up to 200 minutes. The other eight waited only 8 s for a gap. Two were run again, and got it.
- **37 sets of flags** on `lark`, and transactions of 16 KiB at 400 a second.

## Left out, and leads

Full and slow disks, power cuts, configuration files, tokens, alerts, the packages, halts and long bursts of blocks were not tried.

- Once, an upgrade from `185ce3b3` kept a wrong ledger. That release had probably taken a snapshot on an unknown parent. The known issue names only `3fb37f5`.
- After restores over the folder, one payment stayed `relaying`, and one sale never got `replaced`.
- By the code, a node that has dropped its first block refuses a snapshot from zeros, with an answer that advises one.
- By the code, parts of abandoned snapshots can fill a short disk, and then keep out the block that would remove them.
