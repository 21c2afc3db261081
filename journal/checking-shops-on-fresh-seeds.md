# Checking shops on fresh seeds

Do the cures for shops' wrong answers hold on runs that nobody has tuned them on, and do honest sales still go through?

## The swarm

We ran `swarm --shops` on the 10,000 seeds from 12100001, in batches of 500. Every other batch had `--edges`, beginning with the first, which makes 5,000.
The first 6,500 ran on `78212d73`. The rest also had the fixes for [a count that restarted](bug-count-behind-a-cap.md) and for [free windows](bug-free-windows-ran-out.md). The aim was 20,000, and time ran out.

None had an unpaid sale, a silent rival, a stale answer or a false gap. Thirteen broke a promise:

| seeds | what broke | cause |
| --- | --- | --- |
| 12101897 | A shop got neither its sales nor a gap in 30 s. | Its node was wiped, and had no peer for 47 s. It found one just after a partition healed, so its only seed seems to have been cut off. The times for a gap run only while a node has peers, and it was not `ready`. |
| 12102121, 12105181 and 12105484, with `--edges` | A node sent one stem over eight times on a link. | The pools hold about 0.1 MB. In the first, a sender that could neither launch its payment nor see it return sent it again every 4 s. The others were not traced. |
| 12108312, with `--edges` | A pool took a cheat's third spend of a nonce, after a reorganisation. | One of the other two was set aside, and was open only so that peers would be shown it. The policy does not count such a spend, and the judge does. |
| 12100860, 12102793, 12104616; 12100144 and 12104461, with `--edges` | Payments were late, by 4 ms to 2.6 s. | Not traced. In the first three, a restarted node's chain starts over 10 s late. |
| 12109534 and 12109711 | Payments were late, by up to 4.2 s in those that we looked at. | Not traced. The first has a flooder, and in the second a restarted node's chain starts over 10 s late. |
| 12109789 | A node dropped an honest peer for spam. | Not traced. It fails on `78212d73` too. Later changes gave it other dice, and it now passes, so it has no test. |

No cure was tried for these. Each other kind has a row and a test among the README's known issues.

The older seed 11100237 was traced too. A wiped node's chain started 12.7 s late, and its pool took nothing until the first block. That is [a known issue](bug-late-chain.md).

## Honest sales

On `scenarios/watching.toml`, 38,072 payments make 3,350,336 sales at shops. All were covered, and all reached 10,000 ms.

| | median | p99 | worst | aim |
| --- | --- | --- | --- | --- |
| covered | 0.30 s | 0.60 s | 3.9 s | 3 s at p99 |
| at 10,000 ms, from its submission | 12.0 s | 12.5 s | 15.9 s | 15 s |

549 sales, or one in 6,000, took over 15 s. The simulator does not print the second row, so it was read from the judge's records with a temporary patch.
