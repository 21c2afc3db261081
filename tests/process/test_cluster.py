"""`larkspur-lab cluster` and `merge`, with each "machine" a lab of its own at a loopback address."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from kernel_partition import ACROSS, CUT
from nodes import BUILD
from ports import claim_port

LAB = BUILD / "larkspur-lab"
# `make static` leaves others to try as the machines' programs.
MACHINE_LAB = Path(os.environ.get("LARKSPUR_MACHINE_LAB", LAB))
LEAD, SETTLE = 3, 6


def scenario(seconds, drain, network="", more=""):
    load = f"[[load]]\nseconds = {seconds}\nrate = 60\ninvalid = 0.05\nduplicate = 0.05\n"
    return f"drain = {drain}\n[network]\npublic = 9\nhome = 9\n{network}\n{load}{more}"


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.hosts = [f"127.0.0.{10 + index}:{claim_port()}" for index in range(3)]
        self.labs = {}
        self.flags = []
        self.enter = []  # what a command needs before it to run on the machines' network

    def plan(self, text):
        (self.folder / "scenario.toml").write_text(text)
        self.start = time.time() + LEAD

    def launch(self, index, program=MACHINE_LAB, environment={}):
        command = [*self.enter, program, "cluster", "scenario.toml", "--hosts", ",".join(self.hosts), "--index", str(index)]
        command += ["--start", str(self.start), "--settle", str(SETTLE), "--records", "records", "--keep", "nodes", *self.flags]
        self.labs[index] = subprocess.Popen(
            command, cwd=self.folder, env=os.environ | environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )

    def run(self, text):
        self.plan(text)
        for index in range(len(self.hosts)):
            self.launch(index)

    def sleep_until(self, seconds):
        time.sleep(max(0, self.start + SETTLE + seconds - time.time()))

    def signal_machine(self, index, number):
        lab = self.labs[index].pid
        for process in [lab, *Path(f"/proc/{lab}/task/{lab}/children").read_text().split()]:
            os.kill(int(process), number)

    def cut_power(self, index):
        self.labs[index].kill()
        self.labs.pop(index).communicate()

    def finish(self):
        for lab in self.labs.values():
            output = lab.communicate(timeout=200)[0]
            assert lab.returncode == 0, output

    def merge(self, status, *options):
        command = [LAB, "merge", "records", "--json", "-", *options]
        merged = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=200)
        assert merged.returncode == status, merged.stderr
        return json.loads(merged.stdout), merged.stderr


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    for lab in cluster.labs.values():
        lab.kill()
        lab.wait()


@pytest.fixture
def nft(cluster):
    """Gives the cluster a network namespace, and returns a function that runs nftables there."""
    hold = "import kernel_partition; kernel_partition.raise_loopback(); print(flush=True); open(0).read()"
    unshare = ["unshare", "--net", "--map-root-user"]
    program = shutil.which("nft", path=os.environ["PATH"] + ":/usr/sbin")
    assert program, "nftables is not installed"
    probe = subprocess.run([*unshare, program, "add table ip probe"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"the kernel refuses a network namespace with nftables: {probe.stderr.strip()}")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([*unshare, sys.executable, "-c", hold], cwd=Path(__file__).parent, **pipes) as holder:
        assert holder.stdout.readline()
        cluster.enter = ["nsenter", f"--target={holder.pid}", "--net", "--user", "--preserve-credentials"]
        yield lambda rules: subprocess.check_output([*cluster.enter, program, "-f", "-"], input=rules, text=True)


@pytest.fixture
def own_loopbacks(cluster):
    """Gives each machine a network namespace on one bridge, and returns what a command needs before it to run there."""
    if subprocess.run(["unshare", "--net", "--map-root-user", "true"], capture_output=True).returncode != 0:
        pytest.skip("the kernel refuses a network namespace")
    ip = shutil.which("ip", path=os.environ["PATH"] + ":/usr/sbin")
    with contextlib.ExitStack() as stack:

        def hold(*unshare):
            holder = stack.enter_context(subprocess.Popen([*unshare, "sh", "-c", "echo; read end"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert holder.stdout.readline()
            return holder.pid, ["nsenter", f"--target={holder.pid}", "--net", "--user", "--preserve-credentials"]

        def configure(enter, *lines):
            subprocess.run([*enter, ip, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)

        _, hub = hold("unshare", "--net", "--map-root-user")
        configure(hub, "link add name hub up type bridge")
        machines = [hold(*hub, "unshare", "--net") for _ in cluster.hosts]
        for index, (pid, enter) in enumerate(machines):
            configure(hub, f"link add name port{index} up master hub type veth peer name wire netns {pid}")
            configure(enter, "link set lo up", "link set wire up", f"address add 10.0.0.{index + 1}/24 dev wire")
            cluster.hosts[index] = f"10.0.0.{index + 1}"
        yield [enter for _, enter in machines]


def kept_every_promise(result):
    return set(result["violations"].values()) == {0}


def outages(result):
    return [(outage["what"], outage["machines"]) for outage in result["cluster"]["outages"]]


def test_machines_with_wrong_clocks_make_one_network_with_the_planned_latency_and_one_verdict(cluster):
    spies = '[[adversary]]\nrole = "spy"\nshare = 0.12\n[[adversary]]\nrole = "supernode"\n'
    cluster.plan(scenario(4, 12, "latency = 100", spies))
    cluster.launch(0)
    for index, skew in [(1, 2500), (2, -2000)]:
        shim = {"LD_PRELOAD": str(BUILD / "liblarkspur-shim.so"), "LARKSPUR_SHIM_SKEW_MS": str(skew)}
        cluster.launch(index, LAB, shim)
    cluster.finish()
    result, _ = cluster.merge(0)
    assert kept_every_promise(result) and result["acknowledged"] > 200
    assert result["cost"]["deliveries"] > 200 * 16
    assert 0.2 < result["reach99_seconds"]["p50"] < 2, "at least two hops, and neither clock's error"
    assert result["overhead"]["home_wire"] > result["overhead"]["home"] > -0.3  # the most that compaction saves
    assert result["privacy"]["best"]["hit_rate"] > 0
    assert result["testnet"]["examined_on_the_wire"] > 0
    for machine, ahead in zip(result["cluster"]["machines"], [0, 2.5, -2], strict=True):
        assert abs(machine["clock_ahead"] - ahead) <= machine["clock_uncertainty"] + 0.001
        assert machine["cores"] > 0 and machine["honest_nodes"] > 0

    # Whatever a machine's record lacks, the merge says so.
    record = cluster.folder / "records" / "machine-2.record"
    record.write_bytes(record.read_bytes()[: record.stat().st_size // 2])
    result, text = cluster.merge(1, "--outages", "1")
    assert kept_every_promise(result) and result["cluster"]["lost"] == [2] and "machine 2 lost" in text
    record.unlink()
    result, _ = cluster.merge(1, "--outages", "1")
    assert kept_every_promise(result) and result["cluster"]["lost"] == [2]
    assert result["cluster"]["machines"][2] is None and 0 < result["submitted"] < 250


def test_nodes_discover_each_other_and_get_blocks_though_the_node_that_the_chain_follows_loses_power(cluster, own_loopbacks):
    # Behind a turn that a wallet skips, the chain holds that key's payments back until the run is over.
    chain = "[discovery]\nseeds = 2\n[chain]\ninterval = 1\nconfirms_after = 1\nkeys = 1000\n"
    faults = '[[fault]]\nkind = "power-loss"\nat = 0\nseconds = 3\nmachines = 2\n'
    cluster.plan(f"drain = 8\n[network]\npublic = 9\nhome = 9\n[[load]]\nseconds = 4\nrate = 0\n[[load]]\nseconds = 3\nrate = 60\n{chain}{faults}")
    for index, enter in enumerate(own_loopbacks):
        cluster.enter = enter
        cluster.launch(index)
    cluster.finish()
    result, _ = cluster.merge(0)
    assert kept_every_promise(result) and result["acknowledged"] > 100
    assert result["chain"]["confirmed"] > 0.9 * result["acknowledged"]
    assert result["discovery"]["at_start"]["outbound"] >= 6


def test_a_shop_goes_on_from_its_cursor_when_its_machine_rejoins(cluster, own_loopbacks):
    cluster.flags = ["--direct", "--live", "0"]
    chain = "interval = 1\nconfirms_after = 4\nkeys = 1000\nidle_accounts = 1000\nlifetime = 6\nmakers = 1\nsales = 0.5\n"
    cluster.plan(scenario(6, 12, more="[chain]\n" + chain))
    for index, enter in enumerate(own_loopbacks):
        cluster.enter = enter
        cluster.launch(index)
    cluster.sleep_until(3)
    cluster.cut_power(2)
    cluster.sleep_until(5)
    cluster.launch(2)
    cluster.finish()
    result, _ = cluster.merge(0, "--outages", "1")
    assert kept_every_promise(result) and result["chain"]["confirmed"] > 100
    assert result["shops"]["sales"] > 100 and result["shops"]["pledged_share"] > 0.5


def test_nodes_link_directly_and_a_machine_that_is_killed_rejoins_the_chain(cluster, own_loopbacks):
    cluster.flags = ["--direct", "--live", "0"]
    cluster.plan(scenario(10, 11, "latency = 3000", "[chain]\ninterval = 1\nconfirms_after = 1\nkeys = 1000\n"))
    for index, enter in enumerate(own_loopbacks):
        cluster.enter = enter
        cluster.launch(index)
    cluster.sleep_until(3)
    cluster.cut_power(2)
    with (cluster.folder / "nodes" / "machine-2.payments").open("r+b") as stock:
        stock.write(bytes(4096))  # as a power cut may leave it
    cluster.sleep_until(5)
    cluster.launch(2)
    cluster.finish()
    result, _ = cluster.merge(0, "--outages", "1")
    assert kept_every_promise(result) and outages(result) == [("down", [2])]
    assert result["reach99_seconds"]["p50"] < 3 and not result.get("overhead"), "no link was emulated"
    assert result["chain"]["confirmed"] > 0.8 * result["acknowledged"] > 300 and result["chain"]["passed_over"] == 0

    (cluster.folder / "records" / "machine-1.record").unlink()
    result, _ = cluster.merge(1, "--outages", "2")
    assert kept_every_promise(result) and result["cluster"]["lost"] == [1]


def test_the_promises_hold_while_the_plan_takes_whole_machines_away(cluster):
    kinds = ["power-loss", "pause", "partition"]
    faults = "".join(f'[[fault]]\nkind = "{kind}"\nat = {1 + place}\nseconds = 6\nmachines = 1\n' for place, kind in enumerate(kinds))
    cluster.run(scenario(9, 31, more=faults))
    cluster.finish()
    result, _ = cluster.merge(0)
    assert kept_every_promise(result) and result["catch_up_seconds"] > 0 and result["excused"] == 0
    assert result["reach99_seconds"]["max"] > 1 and outages(result) == []


def test_a_machine_that_is_killed_rejoins_and_one_that_is_frozen_is_found_out(cluster):
    cluster.run(scenario(10, 32))
    cluster.sleep_until(2)
    cluster.cut_power(1)
    cluster.sleep_until(4)
    cluster.launch(1)
    cluster.sleep_until(6)
    cluster.signal_machine(2, signal.SIGSTOP)
    cluster.sleep_until(9)
    cluster.signal_machine(2, signal.SIGCONT)
    cluster.finish()
    result, _ = cluster.merge(0, "--outages", "2", "--html", "report.html")
    assert "power-loss" in (cluster.folder / "report.html").read_text()
    assert kept_every_promise(result) and result["catch_up_seconds"] > 0
    assert outages(result) == [("down", [1]), ("paused", [2])]
    down, paused = result["cluster"]["outages"]
    assert 1 < down["from"] < 3 and 4 < down["to"] and 5 < paused["from"] < 7 and 9 <= paused["to"]
    assert "show 2 outages" in cluster.merge(1)[1], "outages that nobody owns up to are no pass"


def test_machines_that_the_kernel_cuts_off_are_found_out_and_catch_up_after_the_heal(cluster, nft):
    cluster.run(scenario(10, 32))
    cluster.sleep_until(1)
    # Machine 0 dials no lab, so all of its packets have its address.
    host = cluster.hosts[0].split(":")[0]
    nft(CUT.replace(ACROSS, host) + f"\ninsert rule ip cut input ip daddr {host} tcp flags == syn counter")
    cluster.sleep_until(9)
    assert re.search("counter packets [1-9]", nft("list table ip cut")), "the trunks fell silent and were dialled afresh"
    nft("delete table ip cut")
    cluster.finish()
    result, _ = cluster.merge(0, "--outages", "1")
    assert kept_every_promise(result) and result["catch_up_seconds"] > 0
    assert outages(result) == [("cut off", [1, 2])]


def test_a_machine_that_comes_back_without_what_its_pools_had_shown_fails_the_merge(cluster):
    cluster.run(scenario(3, 8))
    cluster.sleep_until(4)
    cluster.cut_power(1)
    shutil.rmtree(cluster.folder / "nodes" / "machine-1")
    cluster.launch(1)
    cluster.finish()
    result, text = cluster.merge(1, "--outages", "1")
    assert result["violations"]["duplicate"] > 6 * 50 and "BROKEN" in text, "most seqs changed at each of its nodes"


@pytest.mark.parametrize(
    "arguments, words",
    [
        (["--hosts", "a", "--index", "0"], "two machines or more"),
        (["--hosts", "a,a", "--index", "0"], "listed twice"),
        (["--hosts", "a,b", "--index", "2"], "numbered from 0 to 1"),
        (["--hosts", "a,b", "--index", "0", "--set", "load.double_spend=0.1"], "one machine only"),
        (["--hosts", "a,b", "--index", "0", "--set", "chain.interval=5", "--set", "chain.unrelayed=0.1"], "one machine only"),
        (["--hosts", "a,b", "--index", "0", "--set", "fault.0.machines=3"], "more than network.machines"),
        (["--hosts", "a,b", "--index", "0", "--direct", "--set", "fault.0.kind=partition"], "need emulated links"),
    ],
)
def test_a_run_that_cannot_work_is_refused_before_it_starts(tmp_path, arguments, words):
    (tmp_path / "empty.toml").touch()
    command = [MACHINE_LAB, "cluster", "empty.toml", "--start", "2000000000", "--records", "records", *arguments]
    refused = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert refused.returncode == 2 and words in refused.stderr
