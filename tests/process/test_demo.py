"""`larkspur-lab testnet` with no file, from outside: its page in headless Chromium, and its terminal without one."""

import http.client
import json
import os
import re
import signal
import socket
import subprocess

import pytest
from selenium.webdriver.common.keys import Keys

from browser import NARROW, WIDE
from nodes import wait_for
from test_testnet import LAB, Lab

NODES = 16


class Demo(Lab):
    def start(self, *flags, spies=0):
        self.screen = self.folder / "screen.txt"
        size = ["--set", "network.public=6", "--set", f"network.home={NODES - 6}", "--set", "network.outbound=3",
                "--set", f"adversary.0.share={spies}"]
        command = [LAB, "testnet", "--page-port", "0", "--json", self.folder / "result.json", *size]
        with self.screen.open("w") as screen:
            self.process = subprocess.Popen([*command, "--set", "load.seconds=600", *flags], stdout=screen,
                                            stderr=subprocess.STDOUT, env=os.environ | {"TMPDIR": str(self.scratch)})
        self.url = self.printed(r"Live page +(http://127\.0\.0\.1:\d+)")
        self.port = int(self.url.rsplit(":")[-1])
        return self

    def printed(self, pattern):
        """Waits for the terminal to show this, and gives the last match."""
        wait_for(lambda: re.search(pattern, self.screen.read_text()), f"the terminal to show {pattern}", 90)
        return re.findall(pattern, self.screen.read_text())[-1]

    def run_printed(self, words):
        command = self.printed(f"\n  (.*{words}.*)\n")
        subprocess.run(command, shell=True, check=True, cwd=self.folder, timeout=60, env=os.environ | {"no_proxy": "*"})

    def ask(self, method, path, **headers):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        connection.request(method, path, headers={name.replace("_", "-"): value for name, value in headers.items()})
        return connection.getresponse()

    def state(self):
        return json.load(self.ask("GET", "/state"))

    def process_id(self, node, program="larkspur"):
        for process in self.processes():
            with open(f"/proc/{process}/cmdline") as arguments:
                if re.search(f"/{program}\0.*/node-{node}\0", arguments.read()):
                    return process
        return None

    def end(self, status, by=signal.SIGINT):
        self.process.send_signal(by)
        assert self.process.wait(timeout=60) == status, self.screen.read_text()
        assert self.left_nothing()
        return self.result()


@pytest.fixture
def demo(tmp_path):
    demo = Demo(tmp_path)
    yield demo
    if demo.process:
        demo.process.kill()
        demo.process.wait()


def open_page(demo, browser, **options):
    browser.open(demo.url, **options)
    browser.wait_for(lambda: len(browser.find_all(".node")) == NODES)


def wait_until_yours_is_in(browser, pools):
    browser.wait_for(lambda: browser.text("#followed-title") == "Your payment" and
                     browser.text("#dial-count") == str(pools) and "Then it spread" in browser.text("#story"))
    assert len(browser.find_all(".node.has")) == pools


def verdicts(browser):
    return [badge.text for badge in browser.find_all("#verdicts .badge")]


def test_a_payment_sent_from_the_page_reaches_every_node_and_is_judged(demo, browser):
    open_page(demo.start("--set", "load.rate=0"), browser)
    assert verdicts(browser) == ["Waiting"] * 4 + ["Not judged"]
    browser.find("#pay").click()
    wait_until_yours_is_in(browser, NODES)
    browser.wait_for(lambda: verdicts(browser) == ["Kept"] * 4 + ["Not judged"])

    state = demo.state()
    payment = state["yours"][0]
    assert browser.text("#followed-id") == payment["id"][:8]
    for node in state["nodes"]:
        pool = http.client.HTTPConnection(node["api"].removeprefix("http://"), timeout=30)
        pool.request("GET", "/v1/pool?settled=true")
        assert [entry["id"] for entry in json.load(pool.getresponse())["entries"]] == [payment["id"]]
    took = (max(payment["arrivals_ms"]) - payment["answered_ms"]) / 1000
    assert float(browser.text("#reach").removesuffix(" s")) == pytest.approx(took, abs=0.01)
    assert re.fullmatch(r"\d+%", browser.text("#overhead"))
    assert all(url.startswith(demo.url) for url in browser.requests())

    browser.find("#playhead").send_keys(Keys.HOME)
    browser.wait_for(lambda: browser.text("#dial-count") == "Stem" and not browser.find_all(".node.has"))


def test_a_block_confirms_a_payment_from_the_page_and_one_from_the_printed_wallet_at_every_node(demo, browser):
    open_page(demo.start("--set", "load.rate=0"), browser)
    demo.run_printed("wallet pay")
    browser.find("#pay").click()
    browser.wait_for(lambda: re.search(r"Block \d+ confirmed it", browser.text("#story")))
    wait_for(lambda: [payment["block"] is not None for payment in demo.state()["yours"]] == [True, True], "both to be in blocks")

    def states(node):
        api = http.client.HTTPConnection(node["api"].removeprefix("http://"), timeout=30)
        api.request("GET", "/v1/pool?settled=true")
        return [entry["state"] for entry in json.load(api.getresponse())["entries"]]

    wait_for(lambda: all(states(node) == ["confirmed"] * 2 for node in demo.state()["nodes"]), "every node to hear of them")


def buy(demo, browser, trick):
    """Presses one of the till's buttons, and gives the sale once a block has decided it."""
    before = [sale["purchase"]["id"] for sale in demo.state()["till"]["sales"]]
    browser.find(f"#till [value={trick}]").click()

    def decided():
        new = [sale for sale in demo.state()["till"]["sales"] if sale["purchase"]["id"] not in before]
        return next((sale for sale in new if sale["rival"]["block"] or (sale["purchase"]["block"] and sale["shipped_ms"])), None)

    return browser.wait_for(decided, seconds=60)


def test_the_till_ships_on_the_makers_pledges_and_no_cheat_gets_unpaid_goods(demo, browser):
    open_page(demo.start("--set", "load.rate=0"), browser)
    # A block may come before the last pledge does, and the shop then ships on that.
    assert any(buy(demo, browser, "pay")["pledged_ms"] for _ in range(10))
    browser.wait_for(lambda: len(browser.find_all("#till-steps .done")) == 6)
    assert "Every maker signed" in browser.text("#till-story") and len(browser.find_all(".node.maker")) == 3

    assert buy(demo, browser, "cancel")["purchase"]["block"]
    browser.wait_for(lambda: "sent a cancellation" in browser.text("#till-story"))
    for _ in range(3):
        sale = buy(demo, browser, "race")
        assert (sale["shipped_ms"] is None) == (sale["rival"]["block"] is not None)
    browser.wait_for(lambda: "paid the same money to itself" in browser.text("#till-story"))
    assert "never paid" not in browser.text("#till-sales") and browser.errors() == []


def test_the_tills_code_can_be_scanned_and_the_printed_wallet_pays_it_once(demo, browser, tmp_path):
    open_page(demo.start("--set", "load.rate=0"), browser, dark=True)

    def scan():
        browser.wait_for(lambda: browser.evaluate("document.querySelector('#till-code').naturalWidth"))
        browser.evaluate("document.querySelector('#till-code').scrollIntoView({block: 'center', behavior: 'instant'})")
        browser.driver.save_screenshot(str(tmp_path / "till.png"))
        return subprocess.check_output(["zbarimg", "-q", "--raw", "--nodbus", tmp_path / "till.png"], text=True).strip()

    request = scan()
    assert re.fullmatch(r"larkspur:[0-9a-f]{64}\?amount=250&memo=coffee-1", request)
    assert browser.text("#till-request") == f"'{request}'"
    command = re.sub(r"wallet pay \S+ \d+", f"wallet pay '{request}'", demo.printed("\n  (.*wallet pay.*)\n"))
    for _ in range(2):
        subprocess.run(command, shell=True, check=True, cwd=demo.folder, timeout=60)
    browser.wait_for(lambda: browser.text("#till-sales") == "Scanned: shipped and paid", seconds=60)
    assert scan() == request.replace("coffee-1", "coffee-2") and browser.errors() == []


def test_the_till_ships_on_pledges_again_once_the_chain_has_dropped_a_killed_maker(demo, browser):
    open_page(demo.start("--set", "load.rate=0"), browser)
    wait_for(lambda: all(maker["listed"] for maker in demo.state()["till"]["makers"]), "the first roster")
    demo.ask("POST", "/nodes/3/kill")
    browser.wait_for(lambda: "dropped" in browser.text("#maker-3"))
    assert any(sale["pledged_ms"] and sorted(sale["signers"]) == [4, 5] for sale in (buy(demo, browser, "pay") for _ in range(10)))
    demo.ask("POST", "/nodes/3/restore")
    browser.wait_for(lambda: "dropped" not in browser.text("#maker-3"))
    assert any(sale["pledged_ms"] and len(sale["signers"]) == 3 for sale in (buy(demo, browser, "pay") for _ in range(10)))


def test_a_wallet_whose_node_is_killed_before_it_answers_still_has_its_later_payments_confirmed(demo):
    demo.start("--set", "load.rate=0")
    node = NODES - 1
    os.kill(demo.process_id(node), signal.SIGSTOP)
    assert demo.ask("POST", f"/nodes/{node}/pay").status == 200
    assert demo.ask("POST", f"/nodes/{node}/kill").status == 200
    assert demo.ask("POST", f"/nodes/{node}/restore").status == 200
    wait_for(lambda: demo.ask("POST", f"/nodes/{node}/pay").status == 200, "the node to be back")
    wait_for(lambda: [payment["block"] is not None for payment in demo.state()["yours"]] == [True, True], "both to be in blocks")
    assert not any(demo.end(0)["violations"].values())


def test_the_spies_find_far_more_senders_with_the_stem_off_and_the_map_shows_either_network(demo, browser):
    open_page(demo.start("--set", "load.rate=20", spies=0.1), browser)
    wait_for(lambda: all(score["guesses"] >= 100 for score in demo.state()["spies"].values()), "100 guesses", 90)
    demo.ask("POST", "/rate/0")
    state = demo.state()
    with_stem, without = (state["spies"][view]["right"] / state["spies"][view]["guesses"] for view in ("with_stem", "without_stem"))
    assert without > 0.7 and without > with_stem + 0.25, state["spies"]

    spies = [index for index, node in enumerate(state["nodes"]) if node["spy"]]
    assert len(spies) == len(browser.find_all(".node.spy")) == 2
    assert demo.ask("POST", f"/nodes/{spies[0]}/pay").status == 409
    browser.find("#pay").click()
    wait_until_yours_is_in(browser, NODES - 2)

    def shows_the_suspect(view):
        payment = demo.state()["yours"][-1]
        suspect = payment.get(view, payment)["suspect"]
        verdict = "The sender" if suspect == payment["sender"] else "Not the sender"
        return browser.find_all(f"#node-{suspect}.suspect") and f"Node {suspect}\n{verdict}" in browser.text(f"#{view}")

    browser.wait_for(lambda: shows_the_suspect("with_stem"))
    browser.find("#without_stem").click()
    browser.wait_for(lambda: shows_the_suspect("without_stem") and "told its peers at once" in browser.text("#story"))
    assert verdicts(browser) == ["Kept"] * 4 + ["Not judged"]


def test_with_every_public_node_killed_a_payment_is_said_to_wait_and_leaves_when_they_return(demo, browser):
    open_page(demo.start("--set", "load.rate=0"), browser)
    for node in range(6):
        demo.ask("POST", f"/nodes/{node}/kill")
    browser.find("#pay").click()
    browser.wait_for(lambda: "can reach no other node" in browser.text("#story"))
    assert "quietly" not in browser.text("#story") and browser.text("#dial-count") != "Stem"
    assert "in stem" not in browser.text("#payment-list")
    browser.find("#restore").click()
    browser.wait_for(lambda: len(browser.find_all(".node.has")) == NODES, seconds=60)
    assert "quietly" not in browser.text("#story")


@pytest.mark.parametrize("tool, condition, node", [("kill", "killed", 2), ("pause", "paused", 9), ("cut", "cut-off", 12)])
def test_a_node_struck_with_a_click_misses_a_payment_and_catches_up_after_another(demo, browser, tool, condition, node):
    open_page(demo.start(), browser)
    processes = [demo.process_id(node), demo.process_id(node, "larkspur-baseline")]  # with the stem, and without
    assert None not in processes
    browser.find(f"#tools [value={tool}]").click()
    browser.find(f"#node-{node}").click()
    browser.wait_for(lambda: browser.find_all(f"#node-{node}.{condition}"))
    expected = {"kill": [None], "pause": ["T"], "cut": ["R", "S", "D"]}[tool]
    wait_for(lambda: all(demo.processes().get(process) in expected for process in processes), f"both to be {condition}")

    browser.find("#pay").click()
    wait_until_yours_is_in(browser, NODES - 1)
    assert not browser.find_all(f"#node-{node}.has")
    browser.wait_for(lambda: int(browser.find(f"#node-{node}").get_attribute("data-behind")) > 0)

    browser.find(f"#node-{node}").click()
    browser.wait_for(lambda: browser.find_all(f"#node-{node}.running.has[data-behind='0']"))
    browser.wait_for(lambda: "Slowest catch-up" in browser.text("#durable"))
    assert verdicts(browser) == ["Kept"] * 4 + ["Not judged"]


def test_a_split_keeps_a_payment_on_its_own_side_until_it_heals(demo, browser):
    open_page(demo.start("--set", "network.public=8", "--set", f"network.home={NODES - 8}", "--set",
                         "network.outbound=8"), browser)
    browser.find("#split").click()
    browser.wait_for(lambda: browser.text("#split") == "Heal the split")
    browser.find("#node-15").click()
    browser.wait_for(lambda: browser.find_all("#node-15.sender.has"), seconds=60)
    assert not any(browser.find_all(f"#node-{node}.has") for node in (0, 1, 2, 3, 8, 9, 10, 11))
    browser.find("#restore").click()
    browser.wait_for(lambda: len(browser.find_all(".node.has")) == NODES)


def test_a_node_stopped_behind_the_labs_back_breaks_promises_on_the_page_and_in_the_end(demo, browser):
    open_page(demo.start(), browser)
    process = demo.process_id(15)
    os.kill(process, signal.SIGSTOP)
    assert demo.ask("POST", "/nodes/15/pay").status == 200
    browser.wait_for(lambda: [verdicts(browser)[place] for place in (1, 3)] == ["Broken"] * 2, seconds=60)
    assert "node 15" in browser.text("#fast")
    os.kill(process, signal.SIGCONT)
    assert browser.errors() == []

    violations = demo.end(1)["violations"]
    assert violations["late"] > 0 and violations["unanswered"] > 0
    browser.wait_for(lambda: "The demo has ended" in browser.text("#notice"))
    browser.open("about:blank")
    assert all("net::ERR_" in error for error in browser.errors())


def test_the_page_fits_a_phone_and_a_desk_and_can_be_worked_by_keyboard(demo, browser):
    demo.start()
    for width, dark in ((WIDE, False), (NARROW, True)):
        open_page(demo, browser, width=width, dark=dark)
        demo.run_printed("wallet pay")
        browser.wait_for(lambda: "an outside wallet" in browser.text("#payment-list"))
        wait_until_yours_is_in(browser, NODES)
        assert not browser.overflows_sideways()
        assert browser.evaluate("[...document.querySelectorAll('.who')].every((who) => who.scrollWidth <= who.clientWidth)")
    assert browser.text("#pay-command") == demo.printed("\n  (.*wallet pay.*)\n")

    # Past the button, to the tools and on to Kill; into the map, and on to node 1.
    for key in (Keys.TAB, Keys.TAB, Keys.RIGHT, Keys.TAB, Keys.RIGHT, Keys.ENTER):
        browser.driver.switch_to.active_element.send_keys(key)
    browser.wait_for(lambda: browser.find("#node-1").get_attribute("aria-label").startswith("Public node 1 is killed"))


def test_without_a_browser_the_printed_commands_pay_and_kill_and_ctrl_c_sums_up(demo):
    demo.start()
    demo.run_printed("wallet pay")
    demo.printed(f"YOUR PAYMENT is in all {NODES} pools")
    demo.run_printed("curl -X POST")
    demo.printed("node 0 is killed")
    demo.printed(rf"from node \d+ +is in {NODES - 1} of {NODES} pools")
    wait_for(lambda: demo.state()["nodes"][0]["behind"] > 0, "node 0 to fall behind")
    demo.ask("POST", "/nodes/0/restore")
    demo.printed("node 0 has caught up")

    demo.ask("POST", f"/nodes/{NODES - 1}/kill")
    demo.printed("To pay:")
    demo.run_printed("wallet pay")
    result = demo.end(0)
    assert "No promise was broken" in demo.screen.read_text()
    assert result["acknowledged"] > 0 and result["catch_up_seconds"] > 0


def test_no_other_page_can_see_or_drive_the_demo_and_bad_orders_change_nothing(demo):
    demo.start("--set", "load.rate=0")
    strangers = [{"Origin": "http://example.com"}, {"Origin": "http://127.0.0.1:1"}, {"Origin": "null"},
                 {"Sec_Fetch_Site": "cross-site"}, {"Sec_Fetch_Site": "same-site"},
                 {"Host": "example.com", "Origin": "http://example.com", "Sec_Fetch_Site": "same-origin"}]
    for headers in strangers:
        for method, path in (("GET", "/"), ("GET", "/state"), ("POST", "/pay"), ("POST", "/nodes/0/kill")):
            assert demo.ask(method, path, **headers).status == 403, (headers, path)
    assert "frame-ancestors 'none'" in demo.ask("GET", "/").getheader("Content-Security-Policy")
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.2", demo.port))

    assert demo.ask("GET", "/nodes/0/kill").status == 404
    for path in ("/nodes/", "/nodes/0", "/nodes//kill", "/nodes/-1/kill", f"/nodes/{NODES}/kill", "/nodes/0/burn"):
        assert demo.ask("POST", path).status == 404, path
    for path in ("/rate/", "/rate/101", "/rate/nan"):
        assert demo.ask("POST", path).status == 400, path
    state = demo.state()
    assert state["yours"] == [] and state["rate"] == 0 and {node["condition"] for node in state["nodes"]} == {"running"}

    assert [demo.ask("POST", f"/nodes/3/{order}").status for order in ("pause", "pay", "kill")] == [200, 409, 409]
    demo.end(0, by=signal.SIGTERM)
