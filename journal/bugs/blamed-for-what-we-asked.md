# A home node banned honest peers for what it had asked them for

**How it showed.** In a build in which own stems always passed requests for a backlog, home nodes dropped two to four peers for misbehaviour after a heal at the peak. All nine seeds did.
`83f8e7ba` made those take turns, which hid it.

**Cause.** A peer pays for new payments that it pushes after it has lost its share, and that charge carried blame. But it can't stop before it has heard, and the word could wait behind those requests.
At 3,000 payments a second, a few seconds of pushes use up a link's savings and its overdraft. Any full upload can delay the word for that long.

**Every other path to such a drop** was then read:

| path | can an honest peer reach it? |
| --- | --- |
| Pushes over five seconds after the word to stop | Yes, in the same way. |
| Answers that other peers have overtaken | Yes. A window can hold 16,000 payments, and the overdraft is 1 MiB. |
| A first push of what a home node holds | Yes, after a heal. It was excused as a flood, but not as a debt. |
| A tally, page, `Itemize` or end of an answer out of turn | No. One question is open at a time, and none is given up but with its link. |
| Over 16,384 requested ids | No. The window leaves room for its last request, and `185ce3b3` has the same limit. |
| A forgery, false evidence, or a greeting out of turn | We found no way. |

**Fix.** None of the first three carries blame. Overtaken answers, and new payments within those five seconds, run up a debt but end no link.

**What it costs.** A hostile pusher that floods within the slices that it once had is dropped, but not banned. Its address keeps the debt.
An honest one still loses its link, without a ban, if the word takes over five seconds. With the old order of sending put back, three seeds of five showed that.

**Tests.** `OldPushes` and `Budget.AWideWindowOfAnswers…`. Three of them fail on the code before the fix.
