"""Open bugs that show in a figure for which the lab's judge has no limit. `make test-known-issues` runs them."""

import json
import runpy

import pytest

from runs import ROOT, demand, fails_by, simulate

SHIPPED = "../../../scenarios/"


@pytest.fixture
def measure(tmp_path):
    def result(scenario, *settings):
        simulate(scenario, "--json", tmp_path / "result.json", *(f"--set={setting}" for setting in settings))
        return json.loads((tmp_path / "result.json").read_text())

    return result


@fails_by("named")
def test_spies_name_under_a_fifth_of_the_senders_whose_nodes_go_down(measure):
    demand(measure("senders-go-down")["privacy"]["went_down"]["best"]["hit_rate"] < 0.2, True, named=False)


@fails_by("named")
def test_spies_name_under_a_fifth_though_all_of_them_are_public(measure):
    demand(measure("spies-are-all-public")["privacy"]["best"]["hit_rate"] < 0.2, True, named=False)


@fails_by("named")
def test_on_a_quiet_network_checks_name_hardly_any_light_wallet(measure):
    sizes = "network.public=100", "network.home=100", "network.light_wallets=1", "load.rate=0.5", "load.seconds=600"
    wallets = measure(SHIPPED + "light-wallets", *sizes)["light_wallets"]
    demand(wallets["hit_rate"] - wallets["given_to_spies"] < 0.025, True, named=False)


@fails_by("overhead")
def test_on_a_quiet_network_a_home_node_moves_under_twice_the_size_of_the_payments(measure):
    demand(measure(SHIPPED + "small", "load.rate=8")["overhead"]["home_wire"] < 1, True, overhead=False)


@fails_by("named")
def test_spies_name_under_a_fifth_of_the_busy_keys_in_ninety_days():
    """This runs a model of the node's rules, since the simulator can't reach such a span."""
    model = runpy.run_path(ROOT / "bench/hop_turnover.py")
    shares = model["shares"](model["World"](), model["Rules"](waits=True), days=90)
    demand(shares[model["Fate"].NAMED] < 0.2, True, named=False)
