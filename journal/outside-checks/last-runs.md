# The last runs of the reproductions, the swarm and the model

These ran at `2f51fccb`, after which only tests and documents changed. The machine had two to three times as many busy threads as cores.

## The reproductions

| those of | result |
| --- | --- |
| The bugs that outside checks found at `a106f72f`: 108, three times | None shows. One trips over the spares' names, and [its port](../bugs/cleaning-never-ended.md) passed in one run. |
| The bugs of earlier releases: 147, once | 139 pass. Four can't be set up, and [have ports](shops-fixes.md). The others are below. |

| reproduction | what it shows |
| --- | --- |
| `wait_never_ends.py` | After a restart, a wait goes on until the chain's next block. That is [the cost of a fix](../bugs/shop-shipped-on-an-old-ledger.md). |
| `swarm --shops --seed 707743` | 86 payments are late, since [no public node has a ledger](../bugs/late-chain.md). `a106f72f` fails it too. |
| `thin_return.py` | 249 sales came over 30 s after a shop's return to a line of 4 Mbit/s. On calmer cores 71 did at `96436352`, by up to 1.6 s, and 22 at `a106f72f`. It is probably the known issue of a backlog that takes a thin line nearly 30 s. |
| `long-sleep.toml`, seed 7009 | It did not end in its 20 minutes. At `96436352` it took 28 CPU-minutes, and one payment was 17 s late. That is not traced, and has no test. |

## The swarm

`swarm --seeds 72000001..72020000` ran at `10010385`, which has the same relay. **49 runs fail, where three do at `a106f72f`.** No payment is lost for good.

| runs | cause |
| --- | --- |
| 43 | Wallets get `ledger-behind`. The judge no longer excuses that after a start. 34 such runs were later [traced to the doubt of the time](../bugs/time-that-nothing-bore-out.md#which-payments-the-swarms-nodes-refuse). |
| 3 | Counts start late: 72000456, 72006555 and 72019443. The first is traced to the same doubt. The others also have clocks minutes apart and blocks over 5 s apart. |
| 1 | In 72012985 a public node is cut off alone, and its own payment enters its pool after 30.01 s. It is late at `a106f72f` too. |
| 1 | In 72005017 a wallet gets `proxy-down` needlessly, as at `a106f72f`. |
| 1 | In 72013677, 53 payments are late, which `a106f72f` has in time. It has flooders, and lines of 1 Mbit/s. With the seeds 1 to 20 its scenario is late twice, and never at `a106f72f`. It is not traced. |

So most of the rise is the price of acting on no time that nothing bears out.

## The store's model

It was to play 200,000 fresh seeds, and had time for 46,000, from four of its ranges. Fifteen have a wrong answer. None loses a payment.

| seeds | what is wrong | at `96436352` |
| --- | --- | --- |
| Eight, such as 312001359 and 312006854 | [A right `replaced` is taken back](../bugs/log-that-lacked-a-fork.md#a-right-replaced-was-taken-back) after a kill just after a fork. | Three were tried, and pass. |
| 112010488 | An incomplete snapshot skips the block of a payment. A complete one lists it, and a fork drops that. The node then calls it plainly `expired`, so **a wallet could pay again**. | The same |
| 112010979 | After hours without a new block and a boot with a fast clock, a live own payment is `expired`. | The same |
| 112005937 and 112007282 | A shop gets a gap for a payment that the node had. In the first, a fork had dropped the snapshot that listed it, and the power failed. | The same |
| 12010031 and 312003232 | A lookup gets `ledger-behind` needlessly. | The second is the same. |
| 412008021 | So does a wallet. | The same |

The first three kinds were cured later. [The second](../bugs/latecomer-was-plainly-expired.md) and [the third](../bugs/empty-pool-forgot-the-doubt.md) have pages of their own. So were [the needless `ledger-behind`](../bugs/kill-lost-the-chains-time.md), and [the first of the two gaps](../bugs/fork-forgot-expired-payments.md).

With those cures it played 25,300 fresh seeds. They were 3,000 from each of 13, 113, 313, 413 and 513 million on, 2,000 from each of 14, 114, 314, 414 and 514 million on, and 300 from 214 million on.
One has a wrong answer: in 513001635 the power fails inside a fork, which gives [that needless gap](../bugs/fork-forgot-expired-payments.md#left-open).

## Again at `05f46d50`

None of the 108 reproductions of the bugs of `a106f72f` shows, in one run. One of them needed its port. Of the 147 older ones, three show: `wait_never_ends`, seed 707743, and one late payment in `long-sleep.toml` with seed 7009.
`thin_return` passed this time. Four that need ports were not run. Folders that the three releases wrote under load open whole, with their cursors. The swarms were not run again.

The store's model played 140,000 fresh seeds: 28,000 from each of 17, 117, 317, 417 and 517 million on. Seven have a wrong answer, and all seven have one at `749faea0` too. None loses a payment or hides a sale, and none was traced in the code.

| seeds | what is wrong |
| --- | --- |
| Five, such as 517007897 | A shop gets a gap for a payment that the node had. That is probably the reset or the crash inside a fork. |
| 317027227 | A restored folder gives a needless `late-key`. |
| 17026380 | At a node with no block, a payer overdraws with two payments that are still on their way. A rival of one gets `queue-full`. |
