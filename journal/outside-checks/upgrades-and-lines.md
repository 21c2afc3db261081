# Upgrades, the token and real lines

This check ran unchanged programs of `831a808e` as separate processes. Delay and loss came from [the switch](../../tests/soak/switch.cpp), with the kernel's TCP and BBR. It found no lost payment and no unpaid sale.

## What was found

Each showed in three runs of three, and its control passed. The causes were found by reading.

| when | what happens |
| --- | --- |
| Another program fills a home upload of 1 Mbit/s, whose modem queues 2 s. | The node takes its idle download for too thin, and ends its pushes. At 400 a second, about a third of the payments take over 30 s. Plain TCP beside it takes 7 s at worst, and `185ce3b3` takes 20 s. |
| A shop's line has a round trip of 0.64 s, and loses 2% of its packets. | An honest sale's count keeps starting again, though the node is `watching`. It is over 10,000 for under two fifths of the time. |
| Both quiet hops decline every stem, and keep naming new heights. | The sender repeats its stems until its upload is full. Wallets get `queue-full`, and payments take up to 10.7 s. |
| An earlier release saw a fork move a sale. | After the upgrade, the sale's last `confirmed` still names the dropped block. |

## What held

- **Upgrades.** Four nodes of each earlier release took 400 payments a second for nine minutes, with shops, rivals, forks, gaps and kills. `a106f72f` had watches and guests too. Each node was then killed under load, and upgraded in turn. Folders of up to 367 MB opened within 5.4 s. All events read the same, and sampled cursors and states were right, also after a fork across the upgrade.
- A rolling upgrade of 24 discovering nodes from `a106f72f` broke no promise.
- **Moves and restores.** A moved folder kept its cursors. Restored and wiped ones told their readers, and missed no sale.
- **The token.** On `lark`, 2,800 requests without it got `401`, but for the two probes. They went directly, through a tunnel, and through nginx, bare and as documented. The guides' settings for proxies and Prometheus worked.
- **Evidence** of 600 rivals crossed a node with a slow clock, through kills and forks.
- **Quiet hops** that swallowed, echoed, flapped or never read made no payment late.
- Neither did 15% loss, short outages, rival downloads, or a spike over a round trip of 0.64 s.

## What was left out

The packages, power cuts during an upgrade, folders of gigabytes, TLS and Tor were not tried. Two leads are open:

- A steady round trip of 1.5 s or more made discovering nodes late, but not those with `--connect`.
- Evidence is slow on far links. With 3,000 rivals and a round trip of 0.3 s, counts reached 7,900.
