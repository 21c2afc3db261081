"""A node is stopped while a client leaves its answers unread. It takes ten seconds. The control has no such client."""

import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "process"))

from nodes import Network, connect


def seconds_to_stop(requests):
    with tempfile.TemporaryDirectory() as folder, closing(Network(Path(folder))) as network:
        node = network.home()
        with connect(node.api) as client:
            client.sendall(b"GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n" * requests)
            time.sleep(2)
            start = time.monotonic()
            node.stop()
            return time.monotonic() - start


control, unread = seconds_to_stop(0), seconds_to_stop(1000)
assert control < 1, control
if unread > 1.5:
    print(f"BUG: the stop took {unread:.1f} s, and {control:.1f} s in the control")
    sys.exit(1)
