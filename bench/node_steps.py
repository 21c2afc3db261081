"""What a step costs a node that does nothing else, and what reading its payments back costs.

  /usr/bin/python3 bench/node_steps.py --size 60000

Payments have 300 bytes, and payers follow Zipf's law. A peer first brings each block's payments, unless the node is
`--away`. Each figure is for one payment: the median of the steps, and then the worst.
"""

import json
import re
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from four_cores import cpu_by_thread
from load import parse_options, started_network
from nodes import wait_for
from paying_chain import Chain, in_groups, peak_mib
from raw_peer import RawPeer

WATCH = "/v1/watches/orders"
MEMO = 137
figures: dict[str, list[tuple[float, ...]]] = defaultdict(list)


def measure(name: str, node: Any, count: int, work: Callable[[], float]) -> None:
    """`work` returns the seconds that it has waited for the node."""
    loop, everything = cpu_by_thread(node)[0], node.cpu_seconds()
    seconds = work()
    loop = cpu_by_thread(node)[0] - loop
    others = max(0, node.cpu_seconds() - everything - loop)
    figures[name].append((1e6 * seconds / count, 1e6 * loop / count, 1e6 * others / count))


def bring(node: Any, payments: list[bytes]) -> float:
    peer, started = RawPeer(node), time.monotonic()
    with peer.socket:
        peer.fluff(payments)
        wait_for(lambda: node.status()["pool"]["transactions"] == len(payments), "the pool")
    return time.monotonic() - started


def read_on(node: Any, path: str, cursors: dict[str, str]) -> float:
    seconds = 0.0
    with node.connection() as connection:
        while True:
            started = time.monotonic()
            connection.request("GET", f"{path}?limit=10000{cursors.get(path, '')}", headers=node.usual_headers())
            page = connection.getresponse().read()
            seconds += time.monotonic() - started
            tail = json.loads(b"{" + b"".join(page.rpartition(b'"next_after"')[1:]))
            cursors[path] = f"&after={tail['next_after']}" + (f"&epoch={tail['epoch']}" if "epoch" in tail else "")
            if page.count(b'"id"') < 10_000:
                return seconds


def draft(node: Any, height: int, count: int) -> float:
    question = json.dumps({"parent": f"{height:064x}", "time": int(time.time()), "max_bytes": 300 * count})
    with node.connection() as connection:
        started = time.monotonic()
        connection.request("POST", "/v1/chain/draft", question, node.chain_header())
        answer = connection.getresponse().read()
        seconds = time.monotonic() - started
    assert answer.count(b'"id"') == count, answer[:200]
    return seconds


def written(node: Any) -> int:
    return int(re.findall(r"\nwrite_bytes: (\d+)", Path(f"/proc/{node.process.pid}/io").read_text())[0])


def main() -> None:
    options = parse_options(
        __doc__,
        size=(60_000, "payments in a step"),
        steps=(6, "how many"),
        accounts=(700_000, "that never pay"),
        away=(0, "1 if only the blocks bring the payments"),
        shop=(0, "1 if a watch follows half of the payees"),
        maker=(0, "1 if the node makes the blocks"),
    )
    chain = Chain(options.accounts, options.size * options.steps, MEMO)
    cursors: dict[str, str] = {}
    with started_network(options) as (network, flags):
        node = network.public(flags=[*flags, "--ledger", "chain", *["--make-blocks=100000000"] * options.maker])
        if options.maker:
            chain.makers = {"epoch": 1, "keys": [node.status()["maker_key"]]}
        answer = node.request("PUT", "/v1/chain/snapshot", b"".join(chain.snapshot(node)), node.chain_header())
        assert answer.status == 200, answer.body
        keys = {payment[37:69] for payment in chain.payments if options.shop and payment[37] % 2 == 0}
        for some in in_groups(list(keys), 10_000):
            body = json.dumps({"add": [key.hex() for key in some], "fresh": True})
            assert node.request("POST", f"{WATCH}/keys", body).status == 204
        paths = ["/v1/pool", "/v1/pool/changes", *[f"{WATCH}/events"] * options.shop]
        at_start = written(node)
        for block in in_groups(chain.payments, options.size):
            if not options.away:
                measure("a peer brings it", node, len(block), partial(bring, node, block))
                for path in paths:
                    measure(path, node, len(block), partial(read_on, node, path, cursors))
            if options.maker:
                measure("a draft", node, len(block), partial(draft, node, chain.height, len(block)))
            measure("its step", node, len(block), partial(chain.confirm, node, block))
            assert node.state(block[-1]) == "confirmed" and node.status()["pool"]["transactions"] == 0
        print(f"{'microseconds':28}{'by the clock':>16}{'event loop':>16}{'other threads':>16}")
        for name, rows in figures.items():
            print(f"{name:28}" + "".join(f"{statistics.median(each):9.1f} /{max(each):5.1f}" for each in zip(*rows)))
        print(f"{(written(node) - at_start) / len(chain.payments):.0f} bytes written, {peak_mib(node):.0f} MiB at most")


if __name__ == "__main__":
    main()
