# The fixes to the stem and to missed payments

`f5947cae`, with those fixes merged in, ran as real processes behind wiretaps, slow proxies and shaped lines. `831a808e` ran for comparison. All nodes were honest.

## What was found

1. **The third witness makes a sender launch a payment that is out.** A block with fresh funds was late at the first hop and at four of six peers. 22 of 24 senders launched, against none of 16 before. The fix caused it.
2. **Denials undo the narrow window.** With 600 newer ids that nobody had, a sole holder at 8 kbit/s was still dropped in every answer, and no sale came. Payments of 1,000 bytes do the same alone. `831a808e` has both too.
3. **A gap lacks `awaited`** when the node has just dropped the holder in mid-answer. The field is new.
4. **Gaps took up to 39 s behind a backlog** that the line could carry in 20 s, and up to 34 s before. The machine was busy, and the control failed narrowly too, so this is weak evidence.

## What held

- Five home senders with one to six peers made 1,033 payments while hops and peers were paused, killed and restarted. None was lost, and the slowest took 6.4 s. Only while both hops were paused for 10 s did any go to a peer (38) or get launched (2).
- In networks of two to five public nodes, where stems loop, 100 payments took 1.1 s at most. Senders launched no more of them than at `831a808e`.
- Each returning node with six holders got all its sales and exactly the true gaps. Bans were not counted separately.

## Altered tests

Those in tests/relay for echoes, embargoes, funded strangers, gaps, hearing and known issues were read. They are as strict as before or stricter, but for these:

- `KnownIssue.NoGapIsReportedForWhatASlowSoleHolderIsSending` became a test that demands that gap, with `awaited`. S10 still forbids it.
- `Hearing.ASenderWhoseBlockIsLateShowsWhatThatHasSettled…` now restarts its sender, so it covers less. The journal says so.
- `FundedStranger.GetsOnlyTwoSpends…` no longer guards against a replay that shows which stems a node holds. The journal names that cost.

## Left out

Hops that lie or name false heights, floods of stems, a backlog's deadline, flapping lines, old folders and old clients were not run.
Leads: with one or two peers, `line_worked_at` may put off the last resort by 2 s. `denies` is also set for a peer whose whole batch came from others. `awaited` is never cleared after a later denial.
