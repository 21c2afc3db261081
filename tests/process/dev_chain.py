"""`larkspur-lab dev`, running for the length of a `with`."""

import json
import subprocess
from contextlib import contextmanager

from nodes import BUILD, Node


class ApiOnly(Node):
    """A node that some other program runs."""

    def __init__(self, api):
        self.api = api


@contextmanager
def dev_chain(*flags, api="127.0.0.1:0"):
    """Gives what it printed. Afterwards it demands a clean exit."""
    command = [BUILD / "larkspur-lab", "dev", "--json", "--api", api, *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as lab:
        try:
            yield json.loads(lab.stdout.readline())
        finally:
            lab.terminate()
        assert (lab.stdout.read(), lab.wait(30)) == ("", 0)
