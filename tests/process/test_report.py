"""The page that `--html` writes, driven in headless Chromium."""

import csv
import json
import re
import subprocess
from types import SimpleNamespace

import pytest
from selenium.webdriver.common.keys import Keys

from browser import NARROW, WIDE
from nodes import BUILD

QUIET = "drain = 32\nnetwork = {public = 20, home = 80}\nload = [{seconds = 4, rate = 50}]\n"
HOSTILE = QUIET + 'adversary = [{role = "spy"}, {role = "supernode"}, {role = "black-hole"}]\n'
NEVER_OFFERS = ["--set=protocol.design=diffusion", "--set=protocol.public_delay=1000"]


def run_lab(folder, scenario, *arguments, command="sim"):
    (folder / "scenario.toml").write_text(scenario)
    page, threads = folder / "report.html", ["--threads=1"] if command == "sim" else []
    run = subprocess.run([BUILD / "larkspur-lab", command, folder / "scenario.toml", f"--html={page}", "--json=-",
                          *threads, *arguments], capture_output=True, text=True, timeout=180)
    assert page.exists(), run.stderr
    return SimpleNamespace(url=page.as_uri(), figures=json.loads(run.stdout), text=run.stderr, status=run.returncode, folder=folder)


@pytest.fixture(scope="session")
def hostile(tmp_path_factory):
    return run_lab(tmp_path_factory.mktemp("hostile"), HOSTILE)


@pytest.fixture(scope="session")
def sweep(tmp_path_factory):
    return run_lab(tmp_path_factory.mktemp("sweep"), HOSTILE, "--sweep=protocol.design=default,textbook", "--seeds=1..2")


def verdicts(browser):
    return {card.get_attribute("data-promise"): card.find_element("css selector", ".badge").text.lstrip("✓✕ ")
            for card in browser.find_all(".promise")}


def sections(browser):
    return {section.get_attribute("id") for section in browser.find_all("section") if section.is_displayed()}


def steps(browser):
    return browser.evaluate("[...document.querySelectorAll('.steps button')].map((row) => row.lastChild.textContent)")


def chart_data(browser, section, place):
    canvas = f"document.querySelectorAll('#{section} canvas')[{place}]"
    return browser.evaluate(f"Chart.getChart({canvas}).data.datasets.map((series) => series.data)")


def assert_shows(text, value):
    if value is None:
        assert text == "never"
        return
    number, unit = re.fullmatch(r"(-?[\d.]+)\s?(|%|s|ms)", text.replace(",", "")).groups()
    last_digit = 10 ** -len(number.partition(".")[2])
    assert float(number) == pytest.approx(value * {"%": 100, "ms": 1000}.get(unit, 1), abs=0.51 * last_digit)


def assert_figures_are(browser, figures, at_least):
    shown = browser.evaluate("[...document.querySelectorAll('[data-figure]')].map((e) => [e.dataset.figure, e.textContent])")
    assert len(shown) >= at_least
    for path, text in shown:
        value = figures
        for key in path.split("."):
            value = value[key]
        assert_shows(text, value)
    assert not re.search(r"undefined|NaN|null|false|\[object", browser.text("body"))


@pytest.mark.parametrize(("width", "dark"), [(WIDE, False), (NARROW, True)])
def test_a_report_loads_nothing_and_fits_the_screen(browser, hostile, sweep, width, dark):
    for run in (hostile, sweep):
        browser.open(run.url, width, dark)
        browser.evaluate("document.querySelectorAll('details').forEach((details) => details.open = true)")
        assert {"promises", "replay", "speed", "backlog", "overhead", "privacy"} <= sections(browser)
        assert browser.requests() == [run.url]
        assert not browser.overflows_sideways()


def test_the_figures_and_charts_are_those_of_the_json(browser, hostile):
    browser.open(hostile.url)
    figures = hostile.figures
    assert_figures_are(browser, figures, at_least=100)
    times = {point["y"]: point["x"] for point in chart_data(browser, "speed", 0)[0]}
    assert {"p50": times[0.5], "p99": times[0.99], "max": times[1]} == figures["reach99_seconds"]
    assert sum(chart_data(browser, "overhead", 0)[0]) == pytest.approx(figures["overhead"]["home"], abs=0.002)
    assert [point["y"] for point in chart_data(browser, "privacy", 0)[0]] == figures["privacy"]["curves"]["best"]["right"]
    backlog = [point["y"] for point in chart_data(browser, "backlog", 0)[0]]
    assert 10 < max(backlog) < figures["acknowledged"] and backlog[-1] == 0


def test_asking_for_a_report_changes_no_figure(hostile):
    plain = subprocess.run([BUILD / "larkspur-lab", "sim", hostile.folder / "scenario.toml", "--threads=2", "--json=-"],
                           capture_output=True, timeout=180)
    assert json.loads(plain.stdout) | {"cost": None} == hostile.figures | {"cost": None}


def test_a_promise_shows_as_kept_only_if_it_was_judged(browser, hostile):
    browser.open(hostile.url)
    assert verdicts(browser) == {"Durable": "kept", "Fast": "kept", "Clean": "kept", "Explicit": "kept", "Private": "not judged"}
    assert "no promise was broken" in browser.text("h1")


def test_a_broken_promise_shows_as_broken_with_examples(browser, tmp_path):
    run = run_lab(tmp_path, QUIET, *NEVER_OFFERS)
    browser.open(run.url)
    assert run.status == 1
    assert verdicts(browser) == {"Durable": "broken", "Fast": "broken", "Clean": "kept", "Explicit": "kept", "Private": "not judged"}
    assert "2 promises were broken" in browser.text("h1")
    assert_figures_are(browser, run.figures, at_least=15)
    browser.find(".breaches summary").click()
    assert run.figures["violation_examples"][0]["detail"] in browser.text(".breaches")
    assert "never had it" in steps(browser)[-1]


def test_the_replay_steps_from_the_sender_through_a_black_hole_and_the_embargo_to_everyone(browser, hostile):
    browser.open(hostile.url)
    assert re.search(r"The sender.*Hop 1.*black hole \d+, which swallows it.*(embargo fires|stops waiting).*All 80 have it",
                     " ".join(steps(browser)))
    browser.find(".timeline input").send_keys(Keys.HOME)
    seen = []
    for _ in steps(browser):
        seen.append((browser.find(".steps [aria-current=true] span:last-child").get_attribute("textContent"),
                     int(browser.text("#reached")[:-1]),
                     browser.evaluate("document.querySelector('.map canvas').toDataURL()")))
        browser.driver.switch_to.active_element.send_keys(Keys.ARROW_RIGHT)
    told, reached, pictures = zip(*seen)
    assert list(told) == steps(browser)
    assert list(reached) == sorted(reached) and (reached[0], reached[-1]) == (0, 100)
    assert len(set(pictures)) > len(pictures) / 2


@pytest.mark.parametrize("by_timer, phases", [(True, ["stem", "embargo", "fluff"]), (False, ["stem", "fluff"])])
def test_the_timeline_shows_even_a_short_wait_for_a_timer_as_the_embargo(browser, hostile, by_timer, phases):
    browser.open(hostile.url)
    replay = {"nodes": [0, 0], "sorts": [{"kind": "public", "role": "honest"}]}
    payment = {"sender": 0, "stem": [{"left": 0, "at": 10, "from": 0, "to": 1}], "starts": [{"node": 1, "by_timer": by_timer}],
               "arrived": [150, 120], "from": [1, -1]}
    spans = browser.evaluate(f"new Story({json.dumps(replay)}, {json.dumps(payment)}).phases()")
    assert [span["name"] for span in spans] == phases


@pytest.mark.parametrize("role, echoes, told", [("black-hole", True, 1), ("black-hole", False, 0), ("honest", False, 0)])
def test_the_replay_tells_of_an_echo_only_from_an_adversary_that_echoes(browser, hostile, role, echoes, told):
    """Node 0 passes its stem to node 1, and gets it back before the pool of node 1 has it."""
    browser.open(hostile.url)
    replay = {"nodes": [0, 1], "sorts": [{"kind": "home", "role": "honest"}, {"kind": "public", "role": role, "echoes": echoes}]}
    payment = {"sender": 0, "stem": [{"at": 10, "from": 0, "to": 1}], "starts": [], "arrived": [20, 30], "from": [1, 0]}
    story = browser.evaluate(f"new Story({json.dumps(replay)}, {json.dumps(payment)}).steps")
    assert sum("as if it were fluff" in step["text"] for step in story) == told


def test_the_replay_plays_and_pauses(browser, hostile):
    browser.open(hostile.url)
    browser.find("#play").click()
    browser.wait_for(lambda: browser.text("#reached") == "0%" and browser.text("#clock") != "0.00 s")
    browser.find("#play").click()
    paused_at = browser.text("#clock")
    browser.driver.execute_async_script("setTimeout(arguments[0], 300)")
    assert (browser.text("#clock"), browser.text("#play")) == (paused_at, "Play")


def test_the_spies_guess_stands_beside_the_true_sender(browser, tmp_path):
    for seed in range(1, 6):  # in a run now and then, the spies are right about every payment that is shown
        browser.open(run_lab(tmp_path, HOSTILE, f"--sightings={tmp_path}", f"--seed={seed}").url)
        senders = {f"{row['source_kind']} node {row['source']}" for row in csv.DictReader((tmp_path / "truth.csv").open())}
        outcomes = {}
        for button in browser.find_all(".payments button"):
            button.click()
            assert browser.text("#sender") in senders and browser.text("#sender") in steps(browser)[0]
            right = outcomes[button.get_attribute("data-why")] = browser.text("#accused") == browser.text("#sender")
            assert browser.text(".guess .badge") == ("They are right" if right else "They are wrong")
        assert outcomes["named"]
        if not all(outcomes.values()):
            return
    pytest.fail("no wrong guess was shown")


def test_a_traced_payment_is_replayed_with_the_hops_that_the_terminal_shows(browser, tmp_path):
    run = run_lab(tmp_path, QUIET, "--trace=7")
    browser.open(run.url)
    assert "No. 7:" in browser.text(".payments [aria-pressed=true]")
    hops = re.findall(r"stem   .* -> \w+ (\d+)", run.text)
    assert hops and re.findall(r"Hop \d+: \D*(\d+)", " ".join(steps(browser))) == hops


def test_a_sweep_is_side_by_side_and_any_of_its_runs_can_be_shown(browser, sweep):
    browser.open(sweep.url)
    means = [(a["overhead"]["home"] + b["overhead"]["home"]) / 2 for a, b in (sweep.figures[:2], sweep.figures[2:])]
    for cell, mean in zip(browser.find_all("[data-compared='overhead.home']"), means, strict=True):
        assert_shows(cell.text, mean)
    assert len(chart_data(browser, "speed", 0)) == 2
    assert ["Durable" in row.text for row in browser.find_all("#comparison tbody tr")] == [False, True]
    browser.find("#row-1").send_keys(Keys.ENTER)
    assert_figures_are(browser, sweep.figures[2], at_least=100)
    assert browser.driver.switch_to.active_element.text == "textbook"
    browser.find("#seed").send_keys(Keys.ARROW_DOWN)
    assert_figures_are(browser, sweep.figures[3], at_least=100)


def test_a_sweep_over_numbers_draws_curves_and_unjudged_privacy_is_not_green(browser, tmp_path):
    run = run_lab(tmp_path, HOSTILE, "--set=drain=12", "--set=load.seconds=1", "--sweep=protocol.design=default,diffusion",
                  "--sweep=adversary.0.share=0.3,0.1")
    browser.open(run.url)
    named = [{"x": share, "y": one["privacy"]["best"]["hit_rate"]} for share, one in zip([0.3, 0.1] * 2, run.figures, strict=True)]
    assert chart_data(browser, "comparison", len(browser.find_all("#comparison canvas")) - 1) == [named[1::-1], named[:1:-1]]
    assert "no promise was broken, but privacy was not judged" in browser.text("h1")
    assert not browser.find_all("h1 .good, #comparison .good")


def test_what_does_not_apply_is_left_out_and_no_name_is_taken_for_markup(browser, tmp_path):
    name = "</script><img src=x>"
    run = run_lab(tmp_path, f'name = "{name}"\n' + QUIET, "--set=load.rate=0")
    browser.open(run.url)
    assert sections(browser) == {"promises", "setup"}
    assert set(verdicts(browser).values()) == {"not judged"}
    assert browser.text("h1").startswith(name)


def test_a_testnet_has_a_report_whose_replay_says_that_it_sees_no_stem(browser, tmp_path):
    run = run_lab(tmp_path, "network = {public = 3, home = 3}\nload = [{seconds = 2, rate = 10}]", command="testnet")
    browser.open(run.url)
    assert sections(browser) == {"promises", "replay", "speed", "backlog", "overhead", "setup"}
    assert_figures_are(browser, run.figures, at_least=15)
    assert "give away no stem" in steps(browser)[0] and steps(browser)[-1] == "All 6 have it."
