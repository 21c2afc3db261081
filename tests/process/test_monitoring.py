"""/metrics, the alert rules and the dashboard, against Prometheus itself and real nodes."""

import json
import re
import shutil
import subprocess
import time
from contextlib import suppress
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import pytest
import yaml

from nodes import ROOT, preloading, tool, wait_for
from payments import tx_id
from ports import claim_port
from raw_peer import RawPeer, stem
from test_gateway import PAY, gateway
from test_gateway import ask as ask_gateway

MONITORING = ROOT / "packaging/monitoring"
ALERTS = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"][0]["rules"]
ALERT_TESTS = ROOT / "tests/data/alerts_test.yml"
DASHBOARD = json.loads((MONITORING / "dashboard.json").read_text())
QUERIES = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]


def promtool(*arguments, text=None):
    command = [tool("promtool"), *arguments]
    result = subprocess.run(command, input=text, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def samples(node):
    lines = (line.rsplit(" ", 1) for line in node.get("/metrics").splitlines() if not line.startswith("#"))
    return {series: float(value) for series, value in lines}


def metrics_in(text):
    return {name.removesuffix("_bucket") for name in re.findall(r"\b(?:larkspur|process)_\w+", text)}


@pytest.fixture
def prometheus(tmp_path):
    """Starts it on these nodes, with the configuration that ships but quicker, and gives its API."""
    running = []

    def start(nodes, rules):
        config = yaml.safe_load((MONITORING / "prometheus.yml").read_text().replace("15s", "200ms"))
        [job] = config["scrape_configs"]
        config["scrape_configs"] = [  # one each, since their tokens differ
            job | {
                "job_name": node.api,
                "static_configs": [{"targets": [node.api], "labels": {"job": job["job_name"]}}],
                "authorization": dict.fromkeys(job["authorization"], str(node.data / "api.token")),
            }
            for node in nodes
        ]
        (tmp_path / "prometheus.yml").write_text(yaml.safe_dump(config))
        (tmp_path / "alerts.yml").write_text(rules)
        address = f"127.0.0.1:{claim_port()}"
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]
        running.append(subprocess.Popen([tool("prometheus"), "--log.level=warn", *flags], cwd=tmp_path))

        def ask(path, **parameters):
            url = f"http://{address}/api/v1/{path}?{urlencode(parameters)}"
            with build_opener(ProxyHandler({})).open(url, timeout=30) as answer:
                return json.load(answer)["data"]

        def has_scraped():
            with suppress(OSError):
                return ask("query", query='count_over_time(larkspur_info[1m]) > 1')["result"]

        wait_for(has_scraped, "Prometheus to scrape the node", seconds=60)
        return ask

    yield start
    for process in running:
        process.kill()
        process.wait()


@pytest.fixture
def scrape(prometheus):
    return lambda node: prometheus([node], (MONITORING / "alerts.yml").read_text())


def test_promtool_accepts_the_metrics_of_a_new_node_and_of_a_busy_one(pair, wallet):
    hub, home = pair
    promtool("check", "metrics", text=hub.get("/metrics"))
    hub.wait_holds(home.accept(wallet.pay_many(10)))
    home.submit(b"junk")
    promtool("check", "metrics", text=home.get("/metrics"))


def test_the_metrics_count_what_happened(pair, wallet):
    hub, home = pair
    home.wait_holds(home.accept(wallet.pay_many(500)))
    home.submit(b"junk")
    hub.stop()
    wait_for(lambda: not home.peers(), "the link to end")
    found = samples(home)
    expected = {
        "larkspur_ready": 0,
        "larkspur_pool_bytes": 500 * 300,
        'larkspur_submissions_total{answer="accepted"}': 500,
        'larkspur_submissions_total{answer="malformed"}': 1,
        'larkspur_acknowledgement_seconds_bucket{le="1"}': 500,
        'larkspur_peer_slots{direction="inbound"}': 0,
    }
    assert {series: found[series] for series in expected} == expected
    assert found['larkspur_link_endings_total{reason="hung-up"}'] >= 1
    assert 0 <= home.status()["traffic"]["sent"] - found['larkspur_peer_bytes_total{direction="sent"}'] < 1 << 16
    assert 0 < found["larkspur_acknowledgement_seconds_sum"] < 500
    assert found["larkspur_disk_available_bytes"] == pytest.approx(shutil.disk_usage(home.data).free, rel=0.2)
    assert found["process_resident_memory_bytes"] > home.private_mib() * 2**20


def test_an_own_payments_lookup_tells_its_way_and_nothing_else_does(network, wallet):
    hub = gateway(network)
    home = network.home(hub, flags=["--log-level", "debug"]).wait_ready()
    began, own, guests = time.time() * 1000, wallet.pay(), wallet.pay()
    hub.pause()
    home.accept([own])
    waiting = home.get(f"{PAY}/{tx_id(own)}")
    hub.resume()
    assert ask_gateway(hub, PAY, guests).status == 202 and "seen_at_ms" not in waiting
    seen = wait_for(lambda: (it := home.get(f"{PAY}/{tx_id(own)}"))["state"] == "seen" and it, "its return")
    assert seen["hops_tried"] >= 1 and seen["acknowledged_at_ms"] == waiting["acknowledged_at_ms"]
    assert began - 250 <= seen["acknowledged_at_ms"] <= seen["seen_at_ms"] <= time.time() * 1000 + 250
    wait_for(lambda: samples(home)["larkspur_own_return_seconds_count"] == 1, "it to be retired")
    assert home.get(f"{PAY}/{tx_id(own)}")["seen_at_ms"] == seen["seen_at_ms"]
    took = (seen["seen_at_ms"] - seen["acknowledged_at_ms"]) / 1000
    assert samples(home)["larkspur_own_return_seconds_sum"] == pytest.approx(took, abs=0.01)

    hub.wait_holds([own, guests])
    others = [hub.get(f"{PAY}/{tx_id(each)}") for each in (own, guests)]
    others.append(ask_gateway(hub, "/v1/payments?payee_prefix=").body)
    assert not re.search("hops_tried|acknowledged_at", json.dumps(others) + home.log.read_text())
    assert samples(hub)["larkspur_own_return_seconds_count"] == 0


def test_the_metrics_show_the_newest_block_its_lag_and_the_makers(network):
    hub, home = network.watching_pair(maker=True)
    maker = hub.status()["maker_key"]
    wait_for(lambda: f'larkspur_maker_sheet_age_seconds{{maker="{maker}"}}' in samples(hub), "a sheet")
    assert samples(home)["larkspur_watching"] == 1
    hub.take_block(4, hash="0123456789ab" + "f" * 52, time=(made := int(time.time())), final=2)
    wait_for(lambda: samples(home)["larkspur_chain_blocks_behind_peers"] == 3, "the home node to hear of it")
    found = [samples(hub)[f"larkspur_chain_{name}"] for name in ("hash_prefix", "block_time_seconds", "final_height")]
    assert found == [0x0123456789AB, made, 2]
    promtool("check", "metrics", text=hub.get("/metrics"))


def test_a_wait_for_the_disk_that_ends_in_a_refusal_is_counted_as_slow(network, wallet, tmp_path):
    node = network.home(env=preloading("tests/libtroubled_disk.so", TROUBLED_DISK=str(tmp_path / "disk")))
    (tmp_path / "disk.hangs").touch()
    answer = node.submit(wallet.pay())
    (tmp_path / "disk.hangs").unlink()
    assert answer.body["code"] == "queue-full"
    assert samples(node)["larkspur_acknowledgement_seconds_sum"] > 0.25


def test_stems_that_pass_through_change_no_metric(network, wallet, tmp_path):
    config = tmp_path / "hold.toml"
    config.write_text('[protocol]\nrelay_embargo = 600\ndead_after = 600\n')
    next_hop = network.public(flags=["--config", config])
    node = network.public(next_hop, flags=["--config", config]).wait_ready()
    peer = RawPeer(node)
    wait_for(lambda: len(node.peers()) == 2, "the link")
    next_hop.pause()  # or it would fluff them, having no hop of its own

    def of_the_protocol():
        return {series: value for series, value in samples(node).items() if not re.match("process|.*_disk_", series)}

    before, sent_before = of_the_protocol(), node.status()["traffic"]["sent"]
    for payment in wallet.pay_many(20):
        peer.send(stem([payment]))
    wait_for(lambda: node.status()["traffic"]["sent"] >= sent_before + 20 * 300, "the stems to be passed on")
    assert of_the_protocol() == before


def test_promtool_accepts_the_configuration_and_each_alert_fires_when_it_should(tmp_path):
    installed = shutil.copytree(MONITORING, tmp_path / "prometheus")
    (installed / "larkspur.token").touch()
    promtool("check", "config", installed / "prometheus.yml")
    promtool("check", "rules", "--lint-fatal", MONITORING / "alerts.yml")
    promtool("test", "rules", ALERT_TESTS)
    cases = [case for test in yaml.safe_load(ALERT_TESTS.read_text())["tests"] for case in test["alert_rule_test"]]
    assert {case["alertname"] for case in cases if "exp_alerts" in case} == {rule["alert"] for rule in ALERTS}


def test_the_guide_says_what_to_do_about_each_alert():
    described = re.findall(r"^\| `(Larkspur\w+)`", (ROOT / "docs/operators/operating.md").read_text(), re.M)
    assert described == [rule["alert"] for rule in ALERTS]


def test_the_dashboard_shows_every_metric_and_the_alerts_select_only_series_that_a_node_has(lone, scrape):
    lone.submit(b"junk")
    assert metrics_in(" ".join(QUERIES)) == metrics_in(" ".join(re.findall("# TYPE .*", lone.get("/metrics"))))
    ask = scrape(lone)
    for rule in ALERTS:
        selectors = re.findall(r"\b(?:up|larkspur_\w+|process_\w+)(?:\{.*?\})?", rule["expr"])
        assert selectors
        for selector in selectors:
            query = selector.replace('"lark"', '"test"').replace('"chain"', '"open"')
            assert ask("query", query=query)["result"], selector


def test_every_panel_draws_something_and_a_node_without_peers_sets_off_its_alert(pair, wallet, scrape):
    hub, home = pair
    ask = scrape(home)
    hub.wait_holds(home.accept(wallet.pay_many(10)))

    def draws(query):
        series = ask("query", query=query.replace("$instance", home.api).replace("$__rate_interval", "5m"))["result"]
        return series and all(one["value"][1] != "NaN" for one in series)

    for query in QUERIES:
        wait_for(lambda: draws(query), query)

    def is_cut_off():
        return "LarkspurNoPeers" in {alert["labels"]["alertname"] for alert in ask("alerts")["alerts"]}

    assert not is_cut_off()
    hub.stop()
    wait_for(is_cut_off, "the alert to be pending")
    assert {rule["health"] for rule in ask("rules")["groups"][0]["rules"]} == {"ok"}
