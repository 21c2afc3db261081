#!/usr/bin/python3
"""What blocks, reorganisations and restarts add to the simulator's cost for each delivery.

Usage: bench/long_run.py LARKSPUR_LAB [--set KEY=VALUE]... [--threads N]

It runs scenarios/half-hour.toml as it is, and without its chain and faults. That takes about a CPU-hour;
`--set load.rate=100` takes a quarter of it.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = (Path(__file__).resolve().parents[1] / "scenarios/half-hour.toml").read_text()
PLAIN = re.sub(r"^(\[chain\]|\[\[fault\]\])\n(.+\n)*", "", SCENARIO, flags=re.M)


def microseconds_a_delivery(name, text):
    with tempfile.TemporaryDirectory() as folder:
        scenario, result = Path(folder, "scenario.toml"), Path(folder, "result.json")
        scenario.write_text(text)
        # Status 1 is also a broken promise, which does not spoil a timing. A failed run leaves no result.
        subprocess.run([sys.argv[1], "sim", scenario, "--json", result, *sys.argv[2:]], stdout=subprocess.DEVNULL)
        report = json.loads(result.read_text())
    cost = report["cost"]
    each = 1e6 * cost["cpu_seconds"] / cost["deliveries"]
    print(f"{name}: {cost['deliveries']:,} deliveries, {cost['cpu_seconds']:.0f} CPU-seconds, {each:.2f} us each, "
          f"{cost['peak_mib']:,.0f} MiB, {sum(report['violations'].values())} violations", flush=True)
    return each


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    plain = microseconds_a_delivery("without", PLAIN)
    print(f"ratio {microseconds_a_delivery('with', SCENARIO) / plain:.2f}")
