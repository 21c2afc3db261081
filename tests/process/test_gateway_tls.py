"""Light wallets reach a gateway over TLS, and only if its certificate is good."""

import ssl

import pytest

from embedding import run
from light_wallets import KINDS
from socks_proxies import Microsocks
from test_clients import installed  # noqa: F401
from wallet_stage import Stage


@pytest.fixture(params=KINDS)
def stage(request, installed, tmp_path):  # noqa: F811
    with Stage(request.param, installed, tmp_path / "stage", gateways=1) as ready:
        yield ready


def put_behind_tls(stage, host, certified, is_trusted=True):
    [gateway], file = stage.servers, stage.wallet.file.with_name("gateway.pem")
    run(*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway".split(),
        "-addext", f"subjectAltName={certified}", "-keyout", f"{file}.key", "-out", file)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(file, f"{file}.key")
    gateway.socket = context.wrap_socket(gateway.socket, server_side=True)
    stage.wallet.addresses = [f"https://{host}:{gateway.server_port}/"]
    stage.env |= dict.fromkeys(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"] * is_trusted, str(file))
    stage.let_minutes_pass(3)  # the wallet's clock stands, and may be older than the certificate


@pytest.mark.parametrize("host, certified", [("localhost", "DNS:localhost"), ("127.0.0.1", "IP:127.0.0.1")])
def test_a_wallet_pays_through_a_gateway_with_tls(stage, host, certified):
    put_behind_tls(stage, host, certified)
    assert [stage.paid(25), stage.paid(40)] == list(stage.chain.out)


@pytest.mark.parametrize("stage", ["command-line"], indirect=True)
def test_the_command_line_speaks_it_through_a_proxy_and_keeps_to_it(stage, tmp_path):
    put_behind_tls(stage, "127.0.0.1", "IP:127.0.0.1")
    proxy = Microsocks(tmp_path / "socks")
    stage.callback(proxy.stop)
    proxy.start()
    stage.paid(25, proxy=proxy.address)
    stage.wallet.addresses = [stage.servers[0].address]
    stage.paid(40)


@pytest.mark.parametrize("stage", ["command-line"], indirect=True)
def test_http_undoes_a_mistaken_https(stage):
    for scheme in "http", "https", "http":
        stage.wallet.addresses = [f"{scheme}://{stage.servers[0].address}"]
        assert bool(stage.call("status")[0]) == (scheme == "http")


@pytest.mark.parametrize(
    "host, certified, is_trusted",
    [("localhost", "DNS:localhost", False), ("localhost", "DNS:other", True), ("127.0.0.1", "IP:127.0.0.2", True)],
)
def test_it_says_nothing_to_an_unknown_or_misnamed_certificate(stage, host, certified, is_trusted):
    put_behind_tls(stage, host, certified, is_trusted)
    assert "certificate" in stage.pay(25).said and not stage.servers[0].asked
