# Checking shops on fresh seeds

Do the cures for shops' wrong answers hold on runs that nobody has tuned them on, and do honest sales still go through?

## The swarm

We ran `swarm --shops` on the 10,000 seeds from 12100001, in batches of 500. Every other batch had `--edges`, beginning with the first, which makes 5,000.
The first 6,500 ran on `78212d73`. The rest also had the fixes for [a count that restarted](bugs/count-behind-a-cap.md) and for [free windows](bugs/free-windows-ran-out.md). The aim was 20,000, and time ran out.

None had an unpaid sale, a silent rival, a stale answer or a false gap. Thirteen broke a promise:

| seeds | what broke | cause |
| --- | --- | --- |
| 12101897 | A shop got neither its sales nor a gap in 30 s. | Its node was wiped, and had no peer for 47 s. It found one just after a partition healed, so its only seed seems to have been cut off. The times for a gap run only while a node has peers, and it was not `ready`. [Fixed](bugs/wiped-without-a-seed.md). |
| 12102121, 12105181 and 12105484, with `--edges` | A node sent one stem over eight times on a link. | The pools hold about 0.1 MB. A sender that could neither launch its payment nor see it return sent it again every few seconds. [Fixed](bugs/full-sender-repeats.md). |
| 12108312, with `--edges` | A pool took a cheat's third spend of a nonce, after a reorganisation. | One of the other two was set aside, and was open only so that peers would be shown it. The policy does not count such a spend, and the judge does. |
| 12100860, 12102793, 12104616 and 12109711 | Payments were late, by 4 ms to 2.6 s. | A restarted node's [chain starts over 10 s late](bugs/late-chain.md). The payment that we traced in each came within 0.1 s of that start. |
| 12100144, with `--edges` | A payment was 0.3 s late. | A partition kept blocks from every node for 14 s. The payment's stem ended with no launch, and its sender shelved it. It went on a second after the heal. [Fixed](bugs/cap-of-an-old-ledger.md). |
| 12104461, with `--edges` | Payments were late. | Not traced. Later changes gave it other dice, and it now passes. |
| 12109534 | Payments were up to 4.2 s late at a home node. | The fluff had reached half the nodes in time. The run has flooders and lines of 1 Mbit/s, and [those were the cause](bugs/flooder-left-a-queue.md). Fixed. |
| 12109789 | A node dropped an honest peer for spam. | See below. |

Each kind that is open has a row and a test among the README's known issues. No cure was tried for the late payments. One for the third spend [failed](bugs/third-spend-beside-a-shown-rival.md).

**The dropped peer.** A home node had restarted, and its chain's software had yet to start. It asked a peer for a backlog, and its old ledger did not fund 150 KB of that.
The answers filled its own line, so the rule against floods dropped the peer, without a ban. That seed now has other dice, but 35 of 150 seeds of its scenario drop an honest peer.
We tried leaving a declined backlog out of that rule until the node's first block. On `78212d73`, 11 of 40 runs then dropped a peer, and 13 had before. Leaving out declined pushes too changed nothing.
Neither was kept. The drops were [traced and fixed](bugs/honest-flooders.md) later.

**Small pools again.** For the fix to the repeated stems, we ran the 898 seeds from 12100001 to 12106000 to which `--edges` gives a small pool. Six broke a promise before it, four of them by repeats.
The other two still do. One is 12102793, as above. In 12104640 a fee was too low when the judge found the pool 177 bytes short of half full. A wipe comes 3 ms later, and [the judge had missed an entry](bugs/judge-missed-unsynced-entries.md).

The older seed 11100237 was traced too. A wiped node's chain started 12.7 s late, and its pool took nothing until the first block. That is [a known issue](bugs/late-chain.md).

## The plain swarm

We also ran `swarm` with no flags on 7,900 fresh seeds. Two broke a promise.

| seeds | code | failures |
| --- | --- | --- |
| 12200001 to 12204200 | `6226ee65` | 0 of 4,200 |
| 12205001 to 12205900 | `6f690867`, with a draft of the fix for repeated stems | 2 of 900 |
| 12206001 to 12208800 | `eff45fe0` | 0 of 2,800 |

Both fail on `6226ee65` too, and are known issues. No cure was tried.

- In 12205577, 14 payments were late, by up to 1.3 s in those that we looked at. The network has one seed, and two wipes come within 3 s. The payment that we traced left its sender only 11 s after the acknowledgement.
- In 12205685, five payments were late, by up to 7 s at one home node. The one that we traced had reached the others 14 s sooner. The run has flooders and lines of 1 Mbit/s, like 12109534, and has been fixed with it.

## Honest sales

On `scenarios/watching.toml`, 38,072 payments make 3,350,336 sales at shops. All were covered, and all reached 10,000 ms.

| | median | p99 | worst | aim |
| --- | --- | --- | --- | --- |
| covered | 0.30 s | 0.60 s | 3.9 s | 3 s at p99 |
| at 10,000 ms, from its submission | 12.0 s | 12.5 s | 15.9 s | 15 s |

549 sales, or one in 6,000, took over 15 s. The simulator does not print the second row, so it was read from the judge's records with a temporary patch.

## Nine later seeds

Each is of `swarm --shops`.

| seed | cause |
| --- | --- |
| 31100585, and `--edges` 13001149 | [Liars surround one of the shop's honest peers](bugs/fooled-peer-stops-a-count.md). |
| `--edges` 13000765 | [Senders that use Tor overfill small pools](bugs/tor-senders-overfill-small-pools.md). |
| `--edges` 13001585 | [The only seed of a wiped network goes down](bugs/wiped-without-a-seed.md). |
| `--edges` 13000548 | Two of twelve public nodes run. All three circuits that reach them have [hostile exits](bugs/tor-keys-kept-too-few-routes.md), which swallow the payment. |
| 13010578, and `--edges` 13001147 and 13001461 | A wiped node's [chain starts over 10 s late](bugs/late-chain.md). The payments arrive as it starts. With a lag of 8 s all three pass. |
| 13012758 | It has a flooder and slow lines, and passes since [that was mended](bugs/flooder-left-a-queue.md). Its scenario failed with each of 24 dice before, and with none after. |
