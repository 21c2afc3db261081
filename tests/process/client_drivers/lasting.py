"""Runs light.py afresh for each line of its input, which spares a long search the start of Python."""

import io
import json
import os
import runpy
import sys
import time
from contextlib import redirect_stdout

unchanged = time.time, time.sleep, os.fsync
for asked in map(json.loads, sys.stdin):
    sys.argv, said = asked["command"][1:], ""
    time.time, time.sleep, os.fsync = unchanged
    os.environ.update(asked["env"])
    with redirect_stdout(io.StringIO()) as printed:
        try:
            runpy.run_path(sys.argv[0])
        except SystemExit as end:
            said = end.code
    print(json.dumps({"printed": printed.getvalue(), "said": said, "status": int(bool(said))}), flush=True)
