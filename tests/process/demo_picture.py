"""Takes docs/images/demo.png again, from a real run of the demo. It needs what `make demo` builds."""

import tempfile
from contextlib import closing
from pathlib import Path

from browser import Browser
from nodes import ROOT
from test_demo import Demo, buy

PUBLIC, HOME = 8, 16


def main():
    with tempfile.TemporaryDirectory() as folder, closing(Browser()) as browser:
        demo = Demo(Path(folder))
        try:
            demo.start("--set", f"network.public={PUBLIC}", "--set", f"network.home={HOME}", spies=0.1)
            browser.open(demo.url)
            browser.wait_for(lambda: len(browser.find_all(".node")) == PUBLIC + HOME)
            assert any(buy(demo, browser, "pay")["pledged_ms"] for _ in range(10))
            browser.find("#pay").click()
            browser.wait_for(lambda: browser.text("#followed-title") == "Your payment" and
                             "confirmed it" in browser.text("#story"), 60)
            browser.resize(1280, browser.evaluate("Math.ceil(document.querySelector('#till').getBoundingClientRect()"
                                                  ".bottom + scrollY + 8)"))
            browser.evaluate("scrollTo(0, 0)")
            browser.driver.save_screenshot(str(ROOT / "docs/images/demo.png"))
        finally:
            demo.process.terminate()
            demo.process.wait()


if __name__ == "__main__":
    main()
