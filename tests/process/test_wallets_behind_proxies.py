"""Wallets take the addresses and answers of ordinary proxies, and the time that a far one needs."""

import json
import subprocess

import pytest

from embedding import run
from nodes import larkspur
from test_clients import installed  # noqa: F401
from test_gateway_tls import stage  # noqa: F401

LARGE_HEADERS = "".join(f"add_header Content-Security-Policy {'a' * 3000} always;" for _ in range(3))


def below_a_path(address):
    return f"location /relay/one/ {{ proxy_pass http://{address}/; {LARGE_HEADERS} }}"


def test_a_wallet_pays_through_a_gateway_below_a_path(stage, nginx):  # noqa: F811
    proxy = nginx(below_a_path(stage.servers[0].address))
    stage.wallet.addresses = [f"http://{proxy}/relay/one/"]
    assert [stage.paid(25), stage.paid(40)] == list(stage.chain.out)
    if stage.wallet.kind == "command-line":  # which keeps the path, as it does TLS
        stage.wallet.addresses = [proxy]
        assert stage.paid(55) in stage.chain.out


@pytest.mark.parametrize("flags, cause", [
    (["--gateway", "http://127.0.0.1:1/a", "--gateway", "http://127.0.0.1:1/b"], "two paths"),
    (["--gateway", "http://me:secret@127.0.0.1:1"], "login"),
    (["--gateway", "ftp://127.0.0.1:1"], "http or https"),
    (["--gateway", "http://127.0.0.1:1/a b"], "percent-encoded"),
    (["--seed-node", "127.0.0.1:1/a"], "no path"),
])
def test_the_command_line_names_what_is_wrong_with_a_url(tmp_path, flags, cause):
    done = larkspur("wallet", "status", *flags, cwd=tmp_path)
    assert done.returncode == 2 and cause in done.stderr and "secret" not in done.stderr


def test_the_command_line_pays_and_watches_at_its_own_node_through_tls_and_a_path(pair, nginx, tmp_path, monkeypatch):
    file = tmp_path / "node.pem"
    run(*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node".split(),
        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{file}.key", "-out", file)
    proxy = nginx(f"ssl_certificate {file}; ssl_certificate_key {file}.key; {below_a_path(pair[1].api)}")
    where = "--json", "--api", f"https://{proxy}/relay/one", "--token-file", pair[1].data / "api.token"
    key = larkspur("wallet", "new", cwd=tmp_path).stdout.split()[-1]
    assert "certificate" in larkspur("wallet", "status", *where, cwd=tmp_path).stderr
    monkeypatch.setenv("SSL_CERT_FILE", str(file))
    paid = larkspur("wallet", "pay", key, 25, "--order", "one", *where, cwd=tmp_path)
    seen = larkspur("wallet", "watch", "--count", 1, *where, cwd=tmp_path)
    assert paid.stdout and seen.stdout, paid.stderr + seen.stderr
    assert json.loads(seen.stdout)["id"] == json.loads(paid.stdout)["id"]


# The name has two addresses. Only the first listens, and connecting to that is slow.
FAR_NAME = """
import dns from "node:dns";
import net from "node:net";
import { LarkspurNode } from "larkspur-client";
const before = net.getDefaultAutoSelectFamilyAttemptTimeout();
const addresses = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
dns.lookup = (name, options, found) => setImmediate(found, null, addresses);
const { prototype } = process.binding("tcp_wrap").TCP, { connect } = prototype;
prototype.connect = function (request, address, port) {
  setTimeout(() => connect.call(this, request, address, port), address === "127.0.0.1" ? Number(process.argv[2]) : 0);
  return 0;
};
const ask = new LarkspurNode(`localhost:${process.argv[1]}`, { timeoutMs: Number(process.argv[3]) }).status();
const answer = await ask.then(({ network }) => network, String);
console.log(answer, net.getDefaultAutoSelectFamilyAttemptTimeout() === before);
"""


def test_typescript_waits_for_the_first_of_a_names_addresses_or_says_what_each_did(installed, lone):  # noqa: F811
    if subprocess.check_output(["node", "-p", "typeof process.getBuiltinModule"], text=True).strip() != "function":
        pytest.skip("Node.js 18 waits for as long as it takes")

    def ask(delay_ms, patience_ms):
        given = lone.api.rsplit(":")[1], str(delay_ms), str(patience_ms)
        return run("node", "--input-type=module", "-e", FAR_NAME, *given, cwd=installed / "app")

    assert ask(300, 10_000) == "test true\n"
    said = ask(2000, 0)
    assert all(word in said for word in ("ETIMEDOUT 127.0.0.1", "ECONNREFUSED 127.0.0.2", "attempt-timeout")), said
