"""examples/web-wallet pays each order once, in a real browser and before the model chain."""

import json

import pytest

from light_wallets import SHOP
from nodes import wait_for
from old_wallets import WALLETS
from test_clients import installed  # noqa: F401
from wallet_stage import SEED, Stage
from web_wallet import WebWallet, site_of

HASTE = "{ const later = setTimeout; setTimeout = (act, ms) => later(act, act.name === 'wake' ? ms / 10 : ms); }"


@pytest.fixture
def stage(installed, tmp_path):  # noqa: F811
    with Stage("typescript", installed, tmp_path / "stage", gateways=3) as ready:
        yield ready


@pytest.fixture
def page(stage, installed, nginx, browser):  # noqa: F811
    before_each_page(browser, HASTE)
    yield WebWallet(browser, nginx(site_of(installed)), stage.wallet.addresses, SEED)
    browser.open("about:blank")
    assert all("net::ERR_" in error for error in browser.errors())


def before_each_page(browser, source):
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})


def answer_of(page):
    page.browser.wait_for(lambda: page.browser.text("#notice") not in ("", "Sending…"))
    return page.browser.text("#notice")


def enter(page, amount):
    page.browser.wait_for(page.browser.find("#pay button").is_enabled)
    page.browser.evaluate("document.querySelector('#pay').reset()")
    page.submit("#pay", payee=SHOP, amount=amount)
    return answer_of(page)


def leave_unfinished_but_confirmed(stage, page, amount):
    stage.set_all(loses_answers=True)
    assert "Reload to finish it" in enter(page, amount)
    stage.heal()
    stage.chain.block()


def test_an_order_outlasts_a_crash_that_loses_the_last_writes_to_local_storage(stage, page, browser):
    leave_unfinished_but_confirmed(stage, page, 25)
    browser.evaluate("Object.keys(localStorage).map((name) => name === 'settings' || localStorage.removeItem(name))")
    browser.driver.refresh()
    assert answer_of(page).startswith("Sent") and list(page.rows()) == list(stage.chain.posted)


def test_an_order_whose_page_died_as_it_was_answered_is_shown_after_a_reload(stage, page, browser):
    browser.evaluate("void (document.querySelector('#pay').reset = () => { throw new Error('It has died'); })")
    page.submit("#pay", payee=SHOP, amount=25)
    assert answer_of(page) == "It has died"
    stage.chain.block()
    browser.driver.refresh()
    assert answer_of(page).startswith("Sent") and list(page.rows()) == list(stage.chain.posted)


def test_the_key_outlasts_a_crash_that_loses_local_storage_and_a_second_set_up(stage, page, browser):
    key = browser.text("#key")
    browser.evaluate("localStorage.clear()")
    browser.driver.refresh()
    page.submit("#setup", gateways=stage.wallet.addresses[0])
    assert browser.wait_for(lambda: browser.text("#key")) == key


def test_tabs_that_load_together_and_the_one_that_failed_pay_each_order_once(stage, page, browser):
    for amount in 25, 26, 27:
        leave_unfinished_but_confirmed(stage, page, amount)
    browser.evaluate("void (window.tabs = [0, 1].map(() => open(location.href)))")
    rows = "tabs.map((tab) => tab.document.querySelectorAll('#payments li').length)"
    browser.wait_for(lambda: max(browser.evaluate(rows)) == 3)
    assert enter(page, 27).startswith("Sent, once") and len(stage.chain.posted) == 3
    browser.evaluate("tabs.forEach((tab) => tab.close())")


def test_a_page_whose_tabs_cannot_take_turns_pays_nothing(stage, page, browser):
    before_each_page(browser, "delete Navigator.prototype.locks")  # as over plain HTTP
    browser.driver.refresh()
    assert "HTTPS" in enter(page, 25) and not stage.chain.posted


def test_the_book_of_an_older_page_is_taken_over_and_closed_to_it(stage, page, browser):
    book, name = (WALLETS / "a106f72f.book.json").read_text(), f"larkspur-test-{browser.text('#key')}"
    expiry = int.from_bytes(bytes.fromhex(json.loads(book)["spends"][2]["payment"])[93:97], "little")
    stage.chain.minute = expiry - 19
    before_each_page(browser, f"Date.now = () => {stage.chain.minute * 60_000}")
    browser.evaluate(f"localStorage.setItem('{name}', '{book}')")
    browser.driver.refresh()
    wait_for(lambda: len(stage.chain.out) == 3, "the old book's payments")
    assert answer_of(page).startswith("Sent") and "spends" not in browser.evaluate(f"localStorage['{name}']")


def test_a_pasted_request_fills_the_form_and_a_wrong_one_says_why(stage, page, browser):
    browser.wait_for(browser.find("#pay button").is_enabled)
    browser.find("#pay [name=payee]").send_keys(f"larkspur:{SHOP}?amount=25&memo=fish&chips\t")
    assert "only fields" in browser.text("#notice")
    browser.evaluate("document.querySelector('#pay').reset(), document.querySelector('#notice').textContent = ''")
    browser.find("#pay [name=payee]").send_keys(f"larkspur:{SHOP}?amount=25&memo=fish%26chips\t")
    assert not stage.chain.posted
    browser.find("#pay button").click()
    assert answer_of(page).startswith("Sent")
    [paid] = stage.chain.posted.values()
    assert (paid.amount, paid.fee) == (25, 163 + len("fish&chips"))


def test_a_book_that_the_browser_has_deleted_is_named_and_begins_anew_once_its_payments_have_expired(
    stage, page, browser
):
    assert enter(page, 25).startswith("Sent")
    stage.chain.block()
    address, origin = browser.driver.current_url, browser.evaluate("location.origin")
    browser.open("about:blank")
    browser.driver.execute_cdp_cmd("Storage.clearDataForOrigin", {"origin": origin, "storageTypes": "indexeddb"})
    browser.open(address)
    assert "has deleted" in answer_of(page) and "A new one can begin in" in enter(page, 40)
    stage.chain.minute += 70
    before_each_page(browser, f"Date.now = () => {stage.chain.minute * 60_000}")
    browser.driver.refresh()
    assert "A new one has begun" in answer_of(page) and len(stage.chain.posted) == 1
    assert enter(page, 40).startswith("Sent") and stage.chain.nonces_signed(40) == {1}


def test_a_balance_and_a_payment_are_shown_as_reports(stage, page, browser):
    assert enter(page, 25).startswith("Sent")
    [row], (own, checker, _) = page.rows().values(), stage.servers
    assert f"reported by {checker.address}" in row and own.address in browser.text("#reporter")
