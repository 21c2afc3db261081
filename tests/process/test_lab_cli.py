"""`larkspur-lab sim` and `swarm` from outside: exit statuses, sweeps and replays."""

import csv
import json
import shlex
import subprocess

import pytest

from nodes import BUILD

TINY = "[network]\npublic = 10\nhome = 10\n[[load]]\nseconds = 2\nrate = 20\n"
NEVER_OFFERS = ["--set=protocol.design=diffusion", "--set=protocol.public_delay=1000"]


def lab(*arguments):
    return subprocess.run([BUILD / "larkspur-lab", *arguments], capture_output=True, text=True, timeout=120)


def figures(run):
    result = json.loads(run.stdout)
    del result["cost"], result["replay"]
    return result


@pytest.fixture
def tiny(tmp_path):
    file = tmp_path / "a scenario.toml"
    file.write_text(TINY)
    return file


def test_a_broken_promise_exits_with_1_and_its_replay_command_breaks_it_again(tiny):
    assert lab("sim", tiny).returncode == 0
    first = lab("sim", tiny, "--seed=7", *NEVER_OFFERS, "--json=-")
    assert first.returncode == 1
    assert json.loads(first.stdout)["violations"]["late"] > 0
    again = lab(*shlex.split(json.loads(first.stdout)["replay"])[1:], "--json=-")
    assert figures(again) == figures(first)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--set=network.hom=1"], "network.hom: unknown key"),
        (["--set=protocol.design=best"], "protocol.design: must be one of"),
        (["--sweep=network.home=1,many"], "network.home: must be a whole number"),
        (["--seeds=5..1"], "must be a range"),
        (["--seed=-1"], "--seed"),
        (["--json=/no/such/folder/result.json"], "there is no folder"),
    ],
)
def test_bad_usage_exits_with_2_before_anything_is_run(tiny, arguments, message):
    run = lab("sim", tiny, *arguments)
    assert (run.returncode, run.stdout) == (2, "")
    assert message in run.stderr


def test_a_sweep_runs_every_value_with_every_seed(tiny):
    run = lab("sim", tiny, "--sweep=network.home_mbit=[25,5],[50,10]", "--seeds=3..4", "--json=-")
    assert [(result["sweep"], result["seed"]) for result in json.loads(run.stdout)] == [
        (f"network.home_mbit={mbit}", seed) for mbit in ("[25,5]", "[50,10]") for seed in (3, 4)
    ]
    assert run.stderr.count("greatest") == 2


def test_two_sweeps_run_every_combination(tiny):
    run = lab("sim", tiny, "--sweep=network.jitter=0,0.5", "--sweep", "load.rate=10,20", "--json=-")
    results = json.loads(run.stdout)
    assert [result["sweep"] for result in results] == [
        f"network.jitter={jitter}; load.rate={rate}" for jitter in ("0", "0.5") for rate in (10, 20)
    ]
    assert results[0]["submitted"] == results[2]["submitted"] != results[1]["submitted"]


def test_a_sweep_writes_a_row_for_each_run_with_the_figures_of_its_json(tiny, tmp_path):
    sweep = ["sim", tiny, "--sweep=network.home_mbit=[25,5],[50,10]", "--seeds=3..4"]
    results = json.loads(lab(*sweep, "--json=-", f"--csv={tmp_path / 'runs.csv'}").stdout)
    with (tmp_path / "runs.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    assert [(f"network.home_mbit={row['network.home_mbit']}", int(row["seed"]), float(row["reach99_seconds.max"]), row["replay"])
            for row in rows] == [(one["sweep"], one["seed"], one["reach99_seconds"]["max"], one["replay"]) for one in results]
    unwritable = lab(*sweep, f"--csv={tmp_path}")
    assert unwritable.returncode == 1 and "can't write" in unwritable.stderr and "greatest" not in unwritable.stdout
    assert "needs --sweep" in lab("sim", tiny, f"--csv={tmp_path / 'runs.csv'}").stderr


def test_only_the_simulator_carries_transactions_of_16000_bytes(tiny):
    large = ["--set=load.size=[1000,16000]", "--set=load.rate=20", "--set=load.invalid=2"]
    run = lab("sim", tiny, *large, "--json=-")
    result = json.loads(run.stdout)
    assert run.returncode == 0 and result["acknowledged"] > 0 and result["refused"]["too-large"] > 0
    assert result["cost"]["deliveries"] == result["acknowledged"] * result["nodes"]
    refused = lab("testnet", tiny, *large)
    assert refused.returncode == 2 and "real nodes take 1024 bytes at most" in refused.stderr


def test_an_outsiders_first_spy_scores_what_the_labs_does_and_its_graph_can_be_run_again(tiny, tmp_path):
    seen, guesses = tmp_path / "seen", tmp_path / "mine.csv"
    spies = ["--set=adversary.0.role=supernode", "--set=protocol.design=diffusion"]
    run = lab("sim", tiny, *spies, f"--sightings={seen}", "--json=-")
    assert "Privacy was not judged" in run.stderr
    first = {}
    for row in csv.DictReader((seen / "sightings.csv").open()):
        first.setdefault(row["tx"], row["from"])
    guesses.write_text("tx,source\n" + "".join(f"{tx},{source}\n" for tx, source in first.items()))
    mine = json.loads(lab("score", seen, guesses, "--json=-").stdout)["privacy"]["estimators"]["mine"]
    labs = json.loads(run.stdout)["privacy"]["estimators"]["first-spy"]
    assert 0 < mine["hit_rate"] == labs["hit_rate"] < 1 and mine["precision"] == labs["precision"]

    guesses.write_text("tx,source\n0,1\n0,2\n")
    refused = lab("score", seen, guesses)
    assert refused.returncode == 2 and "mine.csv:3: tx: has a guess already" in refused.stderr

    lab("sim", tiny, *spies, "--seed=99", f"--set=network.graph={seen}/links.csv", f"--sightings={tmp_path}/again")
    assert (tmp_path / "again/links.csv").read_text() == (seen / "links.csv").read_text()


def test_a_swarm_seed_prints_the_very_scenario_that_it_runs(tmp_path):
    file = tmp_path / "seed.toml"
    file.write_text(lab("swarm", "--seed=5", "--print").stdout)
    simulated = figures(lab("sim", file, "--json=-"))
    simulated.pop("privacy", None)
    assert figures(lab("swarm", "--seed=5", "--json=-")) == simulated


def test_a_swarm_that_fails_names_each_seed_to_replay():
    run = lab("swarm", "--seeds=1..4", *NEVER_OFFERS, "--json=-")
    failures = json.loads(run.stdout)["failures"]
    assert run.returncode == 1 and failures
    for failure in failures:
        assert f"Replay with: larkspur-lab swarm --seed {failure['seed']} --set" in run.stderr
