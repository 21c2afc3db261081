"""What a public node sends down each kind of inbound link, with headers. It builds nothing.

  unshare --map-root-user --net /usr/bin/python3 bench/node_upload.py build/larkspur --rate 400

Every node is on a loopback with an MTU of 1,500, and has the same 8 public nodes as its outbound peers. The counts are the
kernel's, from `ss`. A dozen nodes start every fluff, where 2,000 would share that work, so public links cost
too much here.
"""

import re
import socket
import statistics
import subprocess
import sys
import time

from load import Load, parse_options, started_network

HEADERS = 66  # Ethernet, IP and TCP with timestamps


def output_of(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def socket_counters(process_id):
    """For each of its connections: the bytes that it has sent and received, with headers."""
    found = {}
    for line in output_of("ss --tcp --info --numeric --processes --oneline --no-header").splitlines():
        if f"pid={process_id}," in line:
            count = dict(re.findall(r"(\w+):(\d+)", line))
            found[line.split()[4]] = [
                int(count.get(payload, 0)) + HEADERS * int(count.get(packets, 0))
                for payload, packets in (("bytes_sent", "segs_out"), ("bytes_received", "segs_in"))
            ]
    return found


def measure(network, flags, options):
    publics = []
    for _ in range(12):
        publics.append(network.public(*publics, flags=flags))
    del publics[:4]  # with so few outbound peers, these would ask their inbound ones for offers
    senders = [network.home(*publics, flags=flags) for _ in range(4)]
    kinds = {
        "home": [network.home(*publics, flags=flags) for _ in range(options.peers)],
        "public": [network.public(*publics, flags=flags) for _ in range(options.peers)],
    }
    for node in network.nodes:
        node.wait_ready()
    time.sleep(5)  # past the first catch-up

    load, started = Load(senders, options.rate, options.seconds), time.monotonic()
    before = {node: socket_counters(node.process.pid) for group in kinds.values() for node in group}
    load.run()
    time.sleep(max(0, started + options.seconds - time.monotonic()))
    load.wait_delivered(before)
    after = {node: socket_counters(node.process.pid) for node in before}

    def kbit(node, public, way):
        return (after[node][public.listen][way] - before[node][public.listen][way]) * 8e-3 / options.seconds

    for kind, group in kinds.items():
        up, down = (sorted(kbit(node, public, way) for node in group for public in publics) for way in (1, 0))
        print(
            f"for each {kind} peer, kbit/s: uploads {statistics.mean(up):.1f} on average and {up[-1]:.1f} at most;",
            f"downloads {statistics.mean(down):.1f} on average",
        )
    passed, verdict = load.verdict(list(before))
    print(verdict)
    return passed


def main():
    options = parse_options(__doc__, rate=(400, "payments a second"), seconds=(30, "of load"), peers=(4, "of each kind"))
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run it in a new network namespace"
    output_of("ip link set lo mtu 1500 gso_max_segs 1 up")
    with started_network(options) as (network, flags):
        return 0 if measure(network, flags, options) else 1


if __name__ == "__main__":
    sys.exit(main())
