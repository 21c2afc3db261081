"""What a watch with many keys and many sales costs a node's steps, its CPU and its memory.

  /usr/bin/python3 bench/busy_watch.py --keys 1000000 --rate 10000

The load is that of paying_chain.py, on a ledger that fits in memory. Half of the payees are in the watch, whose
reader asks for pages throughout. After a kill the watch is read again, and each sale must be `seen` and then
`confirmed`, once.
"""

import json
import multiprocessing
import os
import sys
import time
from collections import defaultdict
from typing import Any

from load import parse_options, quantile, started_network
from node_cost import in_background
from paying_chain import Chain, carry, in_groups, peak_mib
from payments import tx_id

WATCH = "/v1/watches/orders"
ACCOUNTS = 200_000


def read_throughout(node: Any, waits: list[float]) -> None:
    after = ""
    while True:
        started = time.monotonic()
        page = node.request("GET", f"{WATCH}/events?limit=10000&after={after}").body
        waits.append(time.monotonic() - started)
        after = page.get("next_after", after)
        time.sleep(0.2)


def wrong_stories(node: Any, sales: set[str]) -> int:
    stories, after, count, started = defaultdict(list), "", 0, time.monotonic()
    while (page := node.get(f"{WATCH}/events?limit=10000&after={after}"))["events"]:
        for event in page["events"]:
            if event["type"] in ("seen", "confirmed", "gap"):
                stories[event.get("id")].append(event["type"])
        after, count = page["next_after"], count + len(page["events"])
    print(f"{count} events of {len(sales)} sales were read in {time.monotonic() - started:.1f} s")
    return len(stories.keys() ^ sales) + sum(story != ["seen", "confirmed"] for story in stories.values())


def main() -> int:
    options = parse_options(
        __doc__, keys=(1_000_000, "at least"), rate=(10_000, "a second"), seconds=(30, "of load")
    )
    chain = Chain(ACCOUNTS, options.rate * options.seconds)
    sales = [payment for payment in chain.payments if payment[37] % 2 == 0]
    keys = {payment[37:69] for payment in sales}
    keys |= {os.urandom(32) for _ in range(options.keys - len(keys))}
    with started_network(options) as (network, flags), multiprocessing.Manager() as manager:
        source = network.public(flags=flags)
        node = network.public(source, flags=[*flags, "--ledger", "chain"])
        answer = node.request("PUT", "/v1/chain/snapshot", b"".join(chain.snapshot(node)), node.chain_header())
        assert answer.status == 200, answer.body
        started = time.monotonic()
        for some in in_groups(list(keys), 10_000):
            body = json.dumps({"add": [key.hex() for key in some], "fresh": True})
            assert node.request("POST", f"{WATCH}/keys", body).status == 204
        print(f"{len(keys)} keys were added in {time.monotonic() - started:.1f} s")
        source.wait_ready()
        waits = manager.list()
        with in_background(read_throughout, node.wait_ready(), waits):
            failures = carry(chain, node, source, options.rate)
        print(f"a page, s: median {quantile(list(waits), 0.5):.3f}, most {max(waits):.2f}")
        print(f"memory, MiB: {node.private_mib():.0f} now, {peak_mib(node):.0f} at most")
        node.kill()
        started = time.monotonic()
        node.restart().status()
        print(f"answers {time.monotonic() - started:.1f} s after a kill")
        failures += wrong_stories(node, set(map(tx_id, sales)))
    print(f"{failures} failures")
    return 0 if failures == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
