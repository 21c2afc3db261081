"""What a light wallet moves in a month, from a capture of its packets while the network is busy. It builds nothing.

  unshare --map-root-user --net /usr/bin/python3 bench/light_wallet_traffic.py --wallet browser

The wallet has a network namespace to itself, as in node_traffic.py. It watches its key throughout. It idles, then pays
and asks until each payment is confirmed, and then is paid. A month is 30 days, each with ten payments either way.
All but the command line reach their four gateways through nginx, with TLS and docs/operators/gateway.md's settings.
"""

import argparse
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from load import Load, Wallet, parse_options, real_payment, started_network
from node_traffic import OUTSIDE, Capture, Home

from browser import Browser
from light_wallets import KINDS, SHOP, LightWallet
from nginx_servers import nginx_servers
from nodes import Network, Node, wait_for
from payments import tx_id
from test_clients import install
from web_wallet import WebWallet, front_of, site_of

MONTH_SECONDS, MONTH_PAYMENTS = 30 * 86400, 30 * 10
WARM_SECONDS = 20  # a gateway's prefix goes by the last 10 s
MOST_SECONDS_A_PAYMENT = 12  # out and in


def behind_tls(stack: ExitStack, folder: Path, gateways: list[str]) -> list[str]:
    key, certificate = folder / "key.pem", folder / "certificate.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:4096",
            "-nodes",
            "-subj",
            "/CN=gateway",
            "-keyout",
            key,
            "-out",
            certificate,
            "-addext",
            f"subjectAltName=IP:{OUTSIDE}",
        ],
        check=True,
        capture_output=True,
    )
    os.environ["SSL_CERT_FILE"] = os.environ["NODE_EXTRA_CA_CERTS"] = str(certificate)
    start = stack.enter_context(nginx_servers(folder, OUTSIDE))
    tls = f"ssl_certificate {certificate}; ssl_certificate_key {key}; ssl_protocols TLSv1.3;"
    return ["https://" + start(tls + front_of(gateway)) for gateway in gateways]


def open_wallet(
    stack: ExitStack, folder: Path, kind: str, seed: str, gateways: list[str]
) -> tuple[LightWallet | WebWallet, Callable[[], list[str]]]:
    """The wallet, and what gives the ids that it has shown."""
    if kind == "browser":
        site = stack.enter_context(nginx_servers(folder))(site_of(folder / "clients"), port=8000)
        browser = stack.enter_context(closing(Browser()))
        browser.driver.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
        page = WebWallet(browser, site, gateways, seed)
        return page, lambda: list(page.rows())
    wallet = LightWallet(kind, folder / "clients", folder / "wallet", seed, gateways)
    watching = wallet.start("watch")
    stack.callback(watching.process.kill)
    return wallet, lambda: [line["id"] for line in watching.lines]


def measure(stack: ExitStack, network: Network, options: argparse.Namespace) -> bool:
    home, owner = Home(), Wallet()
    publics: list[Node] = []
    for _ in range(4):
        publics.append(network.public(*publics, flags=["--public-api", f"{OUTSIDE}:0"]))
    sender = network.home(*publics).wait_ready()
    gateways = [(node.data / "public-api.address").read_text().strip() for node in publics]
    gateways = gateways if options.wallet == "command-line" else behind_tls(stack, network.folder, gateways)
    seconds = 2 * WARM_SECONDS + options.idle + options.payments * MOST_SECONDS_A_PAYMENT
    load = Load([sender], options.rate, seconds)
    loading = threading.Thread(target=load.run, daemon=True)
    loading.start()
    street = stack.enter_context(ThreadPoolExecutor(1))
    street.submit(time.sleep, 0).result()  # so that its thread is outside the wallet's namespace

    def confirm(payment_id: str, height: int, next_nonce: int) -> None:
        block = height, street.submit(publics[0].bodies, [payment_id]).result(), [owner.account(10**9, next_nonce)]
        for node in publics:
            street.submit(node.take_block, *block).result()
        wait_for(lambda: wallet.state(payment_id) == "confirmed", "the confirmation")

    def pay(number: int) -> None:
        confirm(wallet.paid(number, payee=SHOP), number, number)

    def be_paid(number: int) -> None:
        [payment] = street.submit(sender.accept, [real_payment(Wallet(), bytes(owner.key.verify_key))]).result()
        wait_for(lambda: tx_id(payment) in shown(), "the payment to show")
        confirm(tx_id(payment), options.payments + number, options.payments)

    def bytes_for_each(step: Callable[[int], None], count: int) -> float:
        before = capture.bytes
        for number in range(1, count + 1):
            step(number)
        return float(capture.bytes - before) / count

    with Capture() as capture, home.entered(), ExitStack() as indoors:
        wallet, shown = open_wallet(indoors, network.folder, options.wallet, bytes(owner.key).hex(), gateways)
        time.sleep(WARM_SECONDS)
        parts = {
            "a second of watching": (bytes_for_each(lambda _: time.sleep(1), options.idle), MONTH_SECONDS),
            "a payment": (bytes_for_each(pay, options.payments), MONTH_PAYMENTS),
            "being paid": (bytes_for_each(be_paid, options.payments), MONTH_PAYMENTS),
        }
    was_busy = loading.is_alive()
    loading.join()
    load.wait_delivered(publics)
    print(
        f"{options.wallet}: the network took {load.acknowledged} payments in {seconds} s, "
        f"none more than {max(load.send_delays):.1f} s late, and refused {dict(load.refusals) or 0}"
    )
    for name, (size, times) in parts.items():
        print(f"  {name}: {size:,.1f} bytes, {size * times / 1e6:.1f} MB a month")
    print(f"  in all: {sum(size * times for size, times in parts.values()) / 1e6:.1f} MB a month")
    return was_busy and not load.refusals


def main() -> int:
    options = parse_options(
        __doc__,
        lambda parser: parser.add_argument("--wallet", choices=[*KINDS, "browser"], default=KINDS[0]),
        rate=(400, "payments a second"),
        idle=(220, "seconds of idling, in which a poll takes 55"),
        payments=(10, "each way"),
    )
    with started_network(options) as (network, _), ExitStack() as stack:
        install(network.folder / "clients")
        passed = measure(stack, network, options)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
