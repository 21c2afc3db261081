# Checking from outside, once more

[tests/promises](../tests/promises/PROMISES.md) records what clients see while real nodes fail, and holds that against the promises.
It had last been renewed before the send proxy, the compact encoding and blocks that are applied in steps. So it was renewed, and run on fresh seeds, 7301 to 7305.

## The runs

There were 59: 33 at `ca868fd`, 16 at `6705848` and 10 at `0651d17`. Other work filled the machine's 32 cores, at a load average of 35 to 50.

| plans | runs | acknowledgements | with no 10 s deadline | payments that reached 10,000 ms |
| --- | --- | --- | --- | --- |
| `shops-*`, with `--home 4 --rate 150` | 28 | 133,133 | 96,118 | 13,365 of 20,945 asked about |
| `proxied`, the same | 5 | 21,985 | 0 | |
| each other plan at least once | 26 | 161,583 | 44,866 | 3,503 of 6,823 |

Only runs with a chain had payments with no deadline. In all, the chain settled 89,922 within their 10 s, 50,328 came from cheats, and 734 were wiped out with their sender.
So the shop runs test promise 2 on just 28% of their payments. The slowest that was timed took 5.7 s.

`spike` and `crowd-peak` fell short of their rates on that machine. They sent at most 3,980 and 2,275 a second, where 9,000 and 3,000 were planned.

## What failed

**The node: an account came with the wrong height.** While a rollback was applied in steps, `GET /v1/accounts/KEY` gave the account of height 26 with height 36.
It showed once, in a run that had an unrelated bug planted. On the clean build, blocks of 3,000 accounts gave 97 such answers in 33,000.
`1cc98ac` answers only between blocks, and the same probe then gave none. The test is `an_account_is_as_of`.

**The checker: `ready-in-silence` blamed a new process.** That was the only violation in the 59 runs (`shops-syndicate`, seed 7301).
The node stopped being ready 2.3 s into a cut, as promised, and then lost power. The new process had one outbound peer, which was live, and said `ready`.
The check now ends when the old process does. All the records were judged by it again, and none was run again.

That leaves a fact worth knowing. A node that starts during a cut is `ready` and `watching` with one peer of seven, while one that ran through the cut is not. That has [since been fixed](bugs/watching-on-one-peer.md), and the check is strict again.

**Two new tests expected too much.** The rule of the last 10 s applies with `--ledger chain`, and the first test used the open ledger.
The first test of 4,500 payments a second lasted 14 s. But the first refusal came after 15 s at a new node, 12 s for a steady wallet, and 5 s for one that began with the overload.
At 3,200 a second none came in 12 s.

## That the checks can fail

| planted | `tests/promises` | `scripts/plant-bug` |
| --- | --- | --- |
| `forget-set-aside` | `shops-freezes`: 864 `unpaid-sale` | 684 unpaid sales, and none without it |
| `watch-through-freezes` | `shops-freezes`: 17 `unpaid-sale` | 35, and none without it |
| `forget-outbox` | `proxied`: 9 `lost`, from senders without a proxy | |
| the same mistake in `ProxiedPayments` (not kept as a patch) | `proxied`: 21 `lost` | |

Hostile peers that can't parse the wire hang up, and then test nothing. So each run now says how many a node had on average. With two configured, it was 1.54 at the least, and mostly about 1.9.

The five `proxied` runs had 8,898 acknowledgements from senders with a proxy, and 2,328 refusals with `proxy-down`. The last refusal came under 1 s after its proxy was back.
