"""Headless Chromium, for tests of the lab's pages. A test asks for the `browser` fixture."""

import json

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from ports import claim_port

WIDE, NARROW = 1280, 390


class Browser:
    def __init__(self):
        options = webdriver.ChromeOptions()
        # Chromium's sandbox won't start as root, and it opens only our own pages.
        for flag in ("--headless=new", "--no-sandbox", "--disable-dev-shm-usage", "--disable-gpu", "--hide-scrollbars",
                     "--disable-background-networking", "--no-proxy-server", "--disable-quic", "--no-first-run",
                     "--disable-component-update", "--disable-sync"):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL", "performance": "ALL"})
        self.driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver", port=claim_port()), options=options)

    def open(self, url, width=WIDE, dark=False):
        self.resize(width)
        scheme = {"name": "prefers-color-scheme", "value": "dark" if dark else "light"}
        self.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": [scheme]})
        self.requests()
        self.driver.get(url)

    def resize(self, width, height=900):
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                    {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})

    def find(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def find_all(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def text(self, selector):
        return self.find(selector).text

    def evaluate(self, expression):
        return self.driver.execute_script(f"return {expression}")

    def wait_for(self, condition, seconds=30):
        return WebDriverWait(self.driver, seconds, poll_frequency=0.05).until(lambda _: condition())

    def errors(self):
        """The console's errors since this was last asked."""
        return [entry["message"] for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]

    def requests(self):
        """What the page has asked for, itself included, since it was opened or this was last asked."""
        events = (json.loads(entry["message"])["message"] for entry in self.driver.get_log("performance"))
        urls = (event["params"]["request"]["url"] for event in events if event["method"] == "Network.requestWillBeSent")
        return [url for url in urls if not url.startswith(("data:", "chrome:"))]

    def overflows_sideways(self):
        return self.evaluate("document.documentElement.scrollWidth > document.documentElement.clientWidth")

    def screenshot(self, file):
        """Of the whole page, at its present width: for a look at a failing test, or a picture for docs/."""
        width = self.evaluate("innerWidth")
        self.resize(width, self.evaluate("document.documentElement.scrollHeight"))
        self.driver.save_screenshot(str(file))
        self.resize(width)

    def close(self):
        self.driver.quit()
