"""The API behind a real nginx, and from a real browser."""

import http.client
import json
import re
from base64 import b64encode
from contextlib import closing

import pytest

from nodes import OCTETS, ROOT, exchange
from payments import tx_id
from ports import claim_port

# What Debian's `include proxy_params` sets, less the scheme.
PROXY_PARAMS = """proxy_set_header Host $http_host; proxy_set_header X-Real-IP $remote_addr;
                  proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;"""
PAGE = 'location = /page { default_type text/html; return 200 "<link rel=icon href=data:,>"; }'
WARNING = "as proxies pass them on"


def passing_to(node, settings=""):
    return f"location / {{ proxy_pass http://{node.api}; {settings} }}"


def ask(address, method, target, body=None, headers=None):
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        return exchange(connection, method, target, body, headers)


def payee_of(payment):
    return payment[37:69].hex()


@pytest.mark.parametrize("settings", ["", "proxy_http_version 1.1;", PROXY_PARAMS], ids=["bare", "1.1", "debian"])
def test_a_shop_hears_of_a_sale_at_once(pair, wallet, nginx, settings):
    hub, home = pair
    sale = wallet.pay()
    with closing(http.client.HTTPConnection(nginx(passing_to(hub, settings)), timeout=30)) as connection:
        headers = {"Accept": "text/event-stream"} | hub.api_header()
        connection.request("GET", f"/v1/events?payee={payee_of(sale)}", headers=headers)
        stream = connection.getresponse()
        home.accept([sale])
        events = (json.loads(line[6:]) for line in stream if line.startswith(b"data: "))
        event = next(event for event in events if "id" in event)
    assert (event["type"], event["id"]) == ("seen", tx_id(sale))


def test_a_quiet_stream_outlasts_the_proxys_idle_timeout(lone, nginx):
    with closing(http.client.HTTPConnection(nginx(passing_to(lone, "proxy_read_timeout 15s;")), timeout=30)) as link:
        link.request("GET", "/v1/pool", headers={"Accept": "text/event-stream"})
        stream = link.getresponse()
        assert [stream.readline() for _ in range(6)] == [b": waiting\n", b"\n"] * 3


def test_the_documented_settings_demand_the_token_and_carry_the_largest_batch_and_a_long_page(pair, wallet, nginx):
    hub, home = pair
    [settings] = re.findall(r"```nginx\n(.*?)```", (ROOT / "docs/operators/reverse-proxy.md").read_text(), re.DOTALL)
    front = nginx(settings.replace("127.0.0.1:7401", home.api))
    for host in front, "localhost":
        assert ask(front, "GET", "/v1/status", headers={"Host": host}).status == 401
    payments = wallet.pay_many(1000)
    batch = json.dumps({"transactions": [payment.hex() for payment in payments]}).ljust(2_000_000)
    results = ask(front, "POST", "/v1/transactions/batch", batch, home.api_header()).body["results"]
    assert results == [{"id": tx_id(payment)} for payment in payments]
    home.wait_holds(payments)
    assert len(ask(front, "GET", "/v1/pool", headers=home.api_header()).body["entries"]) == 1000
    assert WARNING not in home.log.read_text()


@pytest.mark.parametrize(
    "headers",
    [
        {"X-Forwarded-For": "203.0.113.5"},
        {"X-Forwarded-For": "127.0.0.1, 203.0.113.5"},
        {"X-Real-IP": "2001:db8::1"},
        {"Forwarded": "for=203.0.113.5;proto=https"},
        {"X-Forwarded-For": "127.0.0.1"},
        {"X-Forwarded-Proto": "https"},
        {"X-Forwarded-Host": "node.example.org"},
        {"Via": "1.1 caddy"},
    ],
)
def test_even_on_a_test_network_a_request_that_was_forwarded_needs_the_token(lone, wallet, headers):
    payment = wallet.pay()
    for host in lone.api, "localhost", "", "node.example.org":
        headers = headers | {"Host": host}
        assert lone.request("POST", "/v1/transactions", payment, OCTETS | headers).status == 401
    assert lone.state(payment) is None
    assert lone.request("POST", "/v1/transactions", payment, OCTETS | headers | lone.api_header()).status == 202


def test_a_proxy_that_checks_its_own_users_can_bear_the_token_for_them(lone, wallet, nginx, tmp_path):
    (tmp_path / "users").write_text("shop:{PLAIN}secret\n")
    checks = f"auth_basic node; auth_basic_user_file {tmp_path / 'users'};"
    checks += "proxy_http_version 1.1; proxy_set_header X-Forwarded-For 203.0.113.5;"
    front = nginx(passing_to(lone, checks + f"proxy_set_header Authorization '{lone.api_header()['Authorization']}';"))
    assert ask(front, "GET", "/v1/status").status == 401
    login = {"Authorization": "Basic " + b64encode(b"shop:secret").decode()}
    assert ask(front, "POST", "/v1/transactions", wallet.pay(), OCTETS | login).status == 202


def test_on_a_test_network_a_proxy_that_does_not_say_so_is_warned_of_once(lone, nginx):
    front = nginx(passing_to(lone))
    for _ in range(3):
        assert ask(front, "GET", "/v1/status").status == 200
    lone.stop()
    assert lone.log.read_text().count(WARNING) == 1


@pytest.mark.parametrize("beside_the_api", [False, True])
def test_a_pages_event_source_hears_of_sales_and_resumes(network, wallet, nginx, browser, beside_the_api):
    origin = f"http://127.0.0.1:{(port := claim_port())}"
    hub = network.public()
    shop = network.home(hub, flags=["--allow-origin", origin]).wait_ready()
    nginx(PAGE + passing_to(shop), port)
    sales = wallet.pay_many(2)
    url = f"{'' if beside_the_api else 'http://' + shop.api}/v1/events?payee={payee_of(sales[0])}"
    browser.open(origin + "/page")
    browser.driver.execute_script(
        "heard = []; source = new EventSource(arguments[0]);"
        "source.onmessage = ({data}) => { if (JSON.parse(data).type == 'seen') heard.push(JSON.parse(data).id) }", url)
    browser.wait_for(lambda: browser.evaluate("source.readyState == EventSource.OPEN"))
    hub.accept(sales[:1])
    browser.wait_for(lambda: browser.evaluate("heard"))
    if not beside_the_api:  # there nginx would say 502, after which a browser gives up
        shop.stop()
        shop.restart()
    hub.accept(sales[1:])
    browser.wait_for(lambda: len(browser.evaluate("heard")) > 1)
    assert browser.evaluate("heard") == list(map(tx_id, sales))
    assert all("net::ERR_" in error for error in browser.errors())


def test_a_page_may_read_why_its_request_was_too_large_and_an_unlisted_page_beside_the_api_is_refused(network):
    node = network.home(flags=["--allow-origin", "https://shop.example"])
    answer = node.request("POST", "/v1/transactions", bytes(20_000), OCTETS | {"Origin": "https://shop.example"})
    assert (answer.status, answer.headers["Access-Control-Allow-Origin"]) == (413, "https://shop.example")
    for site, referer, status in [
        ("same-origin", "https://shop.example/till?a=b", 200),
        ("same-origin", "https://shop.example.org/", 403),
        ("same-origin", "", 403),
        ("cross-site", "https://shop.example/", 403),
    ]:
        assert node.request("GET", "/v1/status", headers={"Sec-Fetch-Site": site, "Referer": referer}).status == status
