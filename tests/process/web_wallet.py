"""examples/web-wallet, as somebody uses it in a browser."""

import re

from browser import NARROW
from nodes import ROOT


def front_of(gateway):
    """For nginx: what the operators' guide puts before a gateway."""
    settings = re.search(r"```nginx\n(.*?)```", (ROOT / "docs/operators/gateway.md").read_text(), re.S)[1]
    return re.sub(r"127\.0\.0\.1:\d+", gateway, settings)


def site_of(clients):
    """For nginx: the page, and the client where the page looks for it."""
    return f"""types {{ text/html html; text/javascript js; }}
               location /examples/ {{ root {ROOT}; }} location /clients/ {{ alias {clients}/; }}"""


class WebWallet:
    def __init__(self, browser, site, gateways, seed):
        self.browser = browser
        browser.open(f"http://{site}/examples/web-wallet/", NARROW)
        self.submit("#setup", gateways=" ".join(gateways), seed=seed)
        browser.wait_for(lambda: browser.text("#balance")[:1].isdigit())

    def submit(self, form, **fields):
        for name, value in fields.items():
            self.browser.find(f"{form} [name={name}]").send_keys(value)
        self.browser.find(f"{form} button").click()

    def rows(self):
        """By id, the newest first."""
        return {row.get_attribute("id"): row.text for row in self.browser.find_all("#payments li")}

    def paid(self, amount, payee, memo=""):
        before = self.rows()
        self.submit("#pay", payee=payee, amount=amount, memo=memo)
        [payment_id] = self.browser.wait_for(lambda: self.rows().keys() - before.keys())
        return payment_id

    def state(self, payment_id):
        return self.rows().get(payment_id, "unknown").splitlines()[-1]
