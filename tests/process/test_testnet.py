"""`larkspur-lab testnet` from outside: its verdicts, its faults and adversaries, and that it tidies up."""

import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodes import BUILD, larkspur, wait_for

LAB = BUILD / "larkspur-lab"
CORES = len(os.sched_getaffinity(0))
PUBLIC, HOME, RATE = (10, 30, 400) if CORES >= 8 else (10, 10, 100)
NETWORK = f"[network]\npublic = {PUBLIC}\nhome = {HOME}\n"
TINY = "[network]\npublic = 3\nhome = 2\n"
FAULTS = ["crash", "power-loss", "wipe", "pause", "partition"]


def load(seconds, rate=RATE):
    return f"[[load]]\nseconds = {seconds}\nrate = {rate}\nskew = 1.0\ninvalid = 0.05\nduplicate = 0.05\n"


def fault(kind, at, seconds, share):
    return f'[[fault]]\nkind = "{kind}"\nat = {at}\nseconds = {seconds}\nshare = {share}\n'


class Lab:
    """One run of the lab, with a temporary folder of its own, by which its processes can be told apart."""

    def __init__(self, folder):
        self.folder = folder
        self.scratch = folder / "scratch"
        self.scratch.mkdir()
        self.process = None

    def start(self, scenario, program=LAB, stdout=subprocess.PIPE):
        command = [program, "testnet", "--json", self.folder / "result.json"]
        if scenario is not None:
            (self.folder / "scenario.toml").write_text(scenario)
            command.append(self.folder / "scenario.toml")
        environment = os.environ | {"TMPDIR": str(self.scratch)}
        self.process = subprocess.Popen(command, stdout=stdout, stderr=subprocess.STDOUT, text=True, env=environment)

    def finish(self, status):
        output = self.process.communicate(timeout=300)[0]
        assert self.process.returncode == status, output
        return output

    def result(self):
        return json.loads((self.folder / "result.json").read_text())

    def run_without_violations(self, scenario):
        self.start(scenario)
        self.finish(0)
        assert set(self.result()["violations"].values()) == {0}
        assert self.left_nothing()
        return self.result()

    def processes(self):
        """The state of each process whose command line names this run's scratch folder, by its id."""
        found = {}
        for entry in Path("/proc").glob("[0-9]*"):
            try:
                if str(self.scratch).encode() in (entry / "cmdline").read_bytes():
                    found[int(entry.name)] = (entry / "stat").read_text().rsplit(")")[-1].split()[0]
            except OSError:
                pass
        return found

    def left_nothing(self):
        return not self.processes() and not list(self.scratch.iterdir())

    def with_node_replaced(self, script):
        """A copy of the lab beside a shell script that stands in for the node, with the real one as $NODE."""
        for name in ("larkspur-lab", "liblarkspur-shim.so"):
            shutil.copy(BUILD / name, self.folder)
        (self.folder / "larkspur").write_text(f"#!/bin/sh\nNODE={shlex.quote(str(BUILD / 'larkspur'))}\n{script}\n")
        (self.folder / "larkspur").chmod(0o755)
        return self.folder / "larkspur-lab"


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    if lab.process:
        lab.process.kill()
        lab.process.wait()


def test_every_payment_reaches_every_pool_and_the_run_ends_once_it_has(lab):
    result = lab.run_without_violations(NETWORK + load(5))
    assert result["acknowledged"] > 4 * RATE
    assert result["refused"]["bad-signature"] > 0
    assert result["cost"]["deliveries"] > 4 * RATE * (PUBLIC + HOME)
    assert result["reach99_seconds"]["p50"] > 0.1, "the links have the world's latencies"
    assert result["overhead"]["network"] > -0.3  # the most that compaction saves
    assert result["overhead"]["home_wire"] > result["overhead"]["home"]
    testnet = result["testnet"]
    assert testnet["seconds"] < 5 + 35
    assert testnet["live_lag_seconds"]["max"] > 0
    for kind in ("home_node", "public_node"):
        assert testnet[kind]["cpu_seconds"]["mean"] > 0 and testnet[kind]["private_mib"]["mean"] > 0


@pytest.mark.parametrize("design", ["textbook", "diffusion", "no-stem"])
def test_a_baseline_runs_as_real_processes_though_the_released_node_refuses_it(lab, design):
    quick = "public_delay = 0.1\ndiffusion = 0.1\nembargo = 2\n" if design != "no-stem" else ""
    result = lab.run_without_violations(f'{TINY}[protocol]\ndesign = "{design}"\n{quick}{load(2, 20)}')
    assert result["acknowledged"] > 10

    config = lab.folder / "node.toml"
    config.write_text(f'[protocol]\ndesign = "{design}"\n')
    refusal = larkspur("node", "--config", config, "--data", lab.folder / "data", "--check")
    assert refusal.returncode == 2 and "no setting that turns the stem off" in refusal.stderr


def test_wallets_that_try_again_get_through_what_full_pools_had_refused(lab):
    chain = "[chain]\ninterval = 1\nconfirms_after = 2\nfresh_funds = 0\nkeys = 1000\n"
    rush = "[[load]]\nseconds = 1.5\nrate = 400\nretry_for = 60\n"
    lab.start(TINY + "pool_mb = 0.1\n" + chain + rush)
    lab.process.communicate(timeout=120)
    result = lab.result()
    assert result["retried"] > 0 < result["refused_share"]
    assert set(result["refused"]) <= {"fee-too-low"}, "only what is no 503 is given up"
    assert result["acknowledged"] > result["submitted"] - result["retried"]


def test_the_promises_hold_through_every_fault_at_once(lab):
    faults = "".join(fault(kind, 1 + place, 7, 0.2) for place, kind in enumerate(FAULTS))
    result = lab.run_without_violations(NETWORK + "clock_skew = 30\n" + load(14) + faults)
    assert result["acknowledged"] > 5 * RATE
    assert result["catch_up_seconds"] > 0


def test_the_promises_hold_against_every_adversary_while_peers_listen(lab):
    roles = ['"spy"', '"black-hole"\nechoes = true', '"withholder"', '"flooder"']
    adversaries = "".join(f'[[adversary]]\nrole = {role}\nshare = 0.1\n' for role in roles)
    network = f"[network]\npublic = {2 * PUBLIC}\nhome = {HOME}\n"
    scenario = network + load(8) + adversaries + '[[adversary]]\nrole = "supernode"\n'
    result = lab.run_without_violations(scenario + fault("crash", 2, 2, 0.15) + fault("pause", 3, 2, 0.15))
    assert result["testnet"]["examined_on_the_wire"] > result["acknowledged"] > 4 * RATE
    assert result["privacy"]["best"]["hit_rate"] > 0


def test_the_promises_hold_against_a_censor_that_reports_to_the_spies(lab):
    result = lab.run_without_violations(NETWORK + load(4, 50) + '[[adversary]]\nrole = "censor"\n')
    assert result["acknowledged"] > 100
    assert result["privacy"]["best"]["hit_rate"] > 0


def test_a_network_with_no_spares_starts_although_its_flooders_get_dropped(lab):
    network = "[network]\npublic = 6\nhome = 6\npublic_mbit = [200, 5]\n"
    flooders = '[[adversary]]\nrole = "flooder"\namong = "public"\nshare = 0.34\n'
    assert lab.run_without_violations(network + load(2, 50) + flooders)["acknowledged"] > 50


def test_a_node_whose_syncs_do_nothing_fails_a_power_loss_but_not_a_crash(lab):
    # The shim then takes every sync as lying outside its folder, and keeps none.
    program = lab.with_node_replaced('LARKSPUR_SHIM_FOLDER=/usr exec "$NODE" "$@"')
    lab.start(TINY + load(2, 50) + fault("crash", 3, 1, 1), program)
    lab.finish(0)
    lab.start("drain = 32\n" + TINY + load(2, 50) + fault("power-loss", 3, 1, 1), program)
    assert "Replay with" in lab.finish(1)
    assert lab.result()["violations"]["lost"] > 0 or lab.result()["violations"]["duplicate"] > 0


def wrong_clocks_on_a_chain(seed):
    chain = '[chain]\ninterval = 2\nledger = "chain"\nconfirms_after = 50\n'
    return f"seed = {seed}\n" + TINY + "clock_skew = 180\n" + chain + "[[load]]\nseconds = 8\nrate = 10\n"


def with_slow_clock(lab, seconds):
    shim = 'LD_PRELOAD="$(dirname "$0")/liblarkspur-shim.so" ASAN_OPTIONS=verify_asan_link_order=0'
    return lab.with_node_replaced(f'{shim} LARKSPUR_SHIM_SKEW_MS={-1000 * seconds} exec "$NODE" "$@"')


def test_nodes_that_go_by_the_chains_time_are_judged_in_true_time(lab):
    lab.run_without_violations(wrong_clocks_on_a_chain(1))


def test_a_node_whose_times_fit_neither_its_clock_nor_the_chain_fails(lab):
    # On this seed every clock is meant to be far off.
    lab.start(wrong_clocks_on_a_chain(1), with_slow_clock(lab, 40))
    lab.finish(1)
    assert any(lab.result()["violations"].values())


def test_a_node_that_backdates_its_deliveries_fails(lab):
    lab.start(TINY + load(3, 50), with_slow_clock(lab, 3))
    assert "had not shown by" in lab.finish(1)
    assert lab.result()["violations"]["late"] > 0


def test_a_node_that_dies_unasked_ends_the_run_with_its_log(lab):
    program = lab.with_node_replaced('echo last words; (sleep 4; kill -SEGV $$) & exec "$NODE" "$@"')
    lab.start(TINY + load(60, 10), program)
    output = lab.finish(1)
    assert "died of SIGSEGV, unasked" in output and "last words" in output
    wait_for(lab.left_nothing, "everything to be gone")


@pytest.mark.parametrize("ending, status", [(signal.SIGINT, 1), (signal.SIGKILL, -signal.SIGKILL)])
def test_however_the_lab_ends_it_leaves_nothing_behind_not_even_a_paused_node(lab, ending, status):
    lab.start(TINY + load(60, 10) + fault("pause", 0, 60, 0.5))
    wait_for(lambda: "T" in lab.processes().values(), "a node to be paused")
    lab.process.send_signal(ending)
    lab.finish(status)
    wait_for(lab.left_nothing, "everything to be gone")


def test_a_network_too_big_for_one_machine_gets_a_clear_error(lab):
    lab.start("")
    assert "too many for real processes" in lab.finish(1)


def test_pools_agree_again_after_a_partition_made_by_the_kernel(tmp_path):
    unshare = ["unshare", "--net", "--map-root-user"]
    nft = {"PATH": os.environ["PATH"] + ":/usr/sbin"}
    options = {"env": os.environ | nft, "capture_output": True, "text": True, "timeout": 300}
    assert shutil.which("nft", path=nft["PATH"]), "nftables is not installed"
    probe = subprocess.run([*unshare, "nft", "add", "table", "ip", "probe"], **options)
    if probe.returncode != 0:
        pytest.skip(f"the kernel refuses a network namespace with nftables: {probe.stderr.strip()}")
    script = Path(__file__).with_name("kernel_partition.py")
    run = subprocess.run([*unshare, sys.executable, script, tmp_path], **options)
    assert run.returncode == 0, run.stderr


def test_nodes_discover_each_other_past_poisoners_and_outlive_their_seed_and_some_peers(lab):
    discovery = "[discovery]\nseeds = 1\nforming = 15\nchurn = 0.6\nkill_seeds = true\n"
    poisoners = '[[adversary]]\nrole = "spy"\namong = "public"\nshare = 0.2\npoisons = true\n'
    result = lab.run_without_violations(NETWORK + discovery + load(8, rate=20) + poisoners)
    assert result["discovery"]["formed_seconds"] is not None
    assert 0.1 < result["discovery"]["at_start"]["hostile_share"] < 0.3
    assert result["catch_up_seconds"] > 0


CHAIN = "[chain]\ninterval = 1\nconfirms_after = 3\nspread = 1\nfresh_funds = 0.3\n"


def test_blocks_reach_wiped_and_restarted_nodes_and_a_shop_hears_of_double_spends(lab):
    traffic = "[[load]]\nseconds = 8\nrate = 50\ndouble_spend = 0.1\n"
    faults = fault("wipe", 12, 1, 0.3) + fault("power-loss", 14, 1, 0.5)
    lab.run_without_violations("drain = 8\n" + TINY + CHAIN + traffic + faults)
    result = lab.result()
    pairs = result["double_spends"]
    assert result["chain"]["fresh_funds"] > 50
    assert result["chain"]["confirmed"] > 300
    assert pairs["alert_seconds"]["p50"] <= pairs["shop_alert_seconds"]["p50"] < 3
    footprint = result["testnet"]["footprint"]
    assert len(footprint["nodes"]) == 5
    assert all(len(node["disk_mib"]) == len(footprint["seconds"]) for node in footprint["nodes"])
    assert all(max(node["private_mib"]) > 0 and max(node["disk_mib"]) > 0 for node in footprint["nodes"])


def test_a_flood_of_conflicts_is_offered_by_both_routes_and_kept_within_the_cap(lab):
    spam = '[spam]\nkind = "conflicts"\nthrough = "both"\nrate = 500\nseconds = 3\nspends = 4\n'
    spammer = '[[adversary]]\nrole = "spammer"\namong = "public"\nshare = 0.3\n'
    traffic = "[protocol]\nsender_cap = 30000\n[[load]]\nseconds = 4\nrate = 20\n"
    lab.run_without_violations("drain = 11\n" + TINY + CHAIN + traffic + spam + spammer)
    figures = lab.result()["spam"]
    assert min(figures["wallets_per_second"], figures["nodes_per_second"]) > 250
    assert figures["refused"]["queue-full"] > 0 and figures["confirmed"] > 0
