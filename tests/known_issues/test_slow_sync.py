"""What a reader of the pool sees while the disk is slow."""

import json
import time
from urllib.request import Request, urlopen

from nodes import preloading, wait_for
from raw_peer import RawPeer
from runs import demand, fails_by


@fails_by("late")
def test_a_live_reader_waits_under_a_second_past_at_ms_though_a_sync_takes_longer(network, wallet, tmp_path):
    hangs, waits = tmp_path / "disk.hangs", tmp_path / "disk.waits"
    disk = preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk"), TROUBLED_FILES="pool-")
    node = network.public(env=disk)
    request = Request(f"http://{node.api}/v1/pool", headers={"Accept": "text/event-stream"})
    peer = RawPeer(node)
    with peer.socket, urlopen(request, timeout=30) as stream:
        hangs.touch()
        try:
            peer.fluff([wallet.pay()])
            wait_for(lambda: waits.exists() and node.status()["pool"]["transactions"], "the entry's sync")
            time.sleep(1.1)
        finally:
            hangs.unlink()
        entry = next(json.loads(line[6:]) for line in stream if line.startswith(b"data: "))
    demand(time.time() - entry["at_ms"] / 1000 < 1, True, late=False)
