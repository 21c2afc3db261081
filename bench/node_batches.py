"""How fast a node on four cores acknowledges wallets' batches. It has no peers, so this is checks and disk alone.

  /usr/bin/python3 bench/node_batches.py build/larkspur
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from four_cores import cpu_by_thread, pinned_to, reserve_cores, sign_payments
from load import parse_options, started_network

BATCH = 1000


def main():
    options = parse_options(
        __doc__, payments=(60_000, "in all"), wallets=(4, "that each wait for one batch"), cores=(4, "for the node")
    )
    payments = [payment.hex() for payment in sign_payments(options.payments)]
    bodies = [json.dumps({"transactions": payments[first : first + BATCH]}) for first in range(0, len(payments), BATCH)]
    cores = reserve_cores(options.cores)
    with started_network(options) as (network, flags), ThreadPoolExecutor(options.wallets) as wallets:
        with pinned_to(cores):
            node = network.public(flags=flags)

        def acknowledged(body):
            answer = node.request("POST", "/v1/transactions/batch", body, {"Content-Type": "application/json"})
            return sum("id" in result for result in answer.body["results"])

        started = time.monotonic()
        count = sum(wallets.map(acknowledged, bodies))
        seconds = time.monotonic() - started
        print("CPU: event loop %.1f s, other threads %.1f s" % cpu_by_thread(node))
    print(f"acknowledged {count} of {len(payments)}: {count / seconds:.0f} tx/s")
    return 0 if count == len(payments) else 1


if __name__ == "__main__":
    sys.exit(main())
