"""A node that is named as KEY@HOST:PORT can't be impersonated."""

import pytest

from nodes import larkspur, wait_for

COMPLAINT = "it does not have the key that is pinned for it"


def pinned(node):
    return f"{(node.data / 'link.pub').read_text().strip()}@{node.listen}"


@pytest.mark.parametrize("flag", ["--first-hop", "--connect", "--seed-node"])
@pytest.mark.parametrize("by_proxy", [False, True])
def test_another_node_that_answers_in_place_of_a_pinned_one_gets_no_payment(network, wallet, proxy, flag, by_proxy):
    trusted = network.public()
    trusted.stop()
    impostor = network.public(listen=trusted.listen)
    proxy.start()
    sender = network.home(flags=[flag, pinned(trusted), *(proxy.flags if by_proxy else [])])
    payments = sender.accept([wallet.pay()])
    wait_for(lambda: COMPLAINT in sender.log.read_text(), "the log to say so")
    assert not sender.peers() and not impostor.pool()

    impostor.stop()
    trusted.start().wait_holds(payments)


def test_a_key_counts_for_its_address_whichever_flag_dials_that(network, wallet):
    trusted = network.public()
    sender = network.home(trusted, flags=["--first-hop", pinned(trusted)]).wait_ready()
    trusted.stop()
    impostor, payment = network.public(listen=trusted.listen), wallet.pay()
    wait_for(lambda: sender.submit(payment).status == 202, "the acknowledgement")
    wait_for(lambda: COMPLAINT in sender.log.read_text(), "the log to say so")
    assert not sender.peers() and not impostor.pool()


def test_a_send_proxy_asks_no_impostor_for_recipients(network, proxy):
    proxy.start()
    impostor = network.public()
    network.public(flags=["--seed-node", impostor.listen])
    wait_for(lambda: impostor.status()["peers"]["outbound"] == 1, "it to know an address")
    seed = f"{'11' * 32}@{impostor.listen}"
    sender = network.home(flags=["--send-proxy", proxy.address, "--seed-node", seed, "--outbound", 0])
    wait_for(lambda: 'visits_total{result="failed"} 0' not in sender.get("/metrics"), "a visit to fail")
    assert sender.status()["send_proxy"]["recipients"] == 1, "only the seed itself"


def test_a_visit_that_carries_a_payment_pins_no_key(network, wallet, proxy):
    """Its greeting would set it apart from other senders' visits. This seed answers no pinned one."""
    proxy.start()
    seed = network.public()
    named = f"{'11' * 32}@{seed.listen}"
    sender = network.home(flags=["--send-proxy", proxy.address, "--seed-node", named, "--outbound", 0])
    seed.wait_holds(sender.accept([wallet.pay()]))


@pytest.mark.parametrize("damaged", [b"\xff" * 65, bytes(65), b"1" * 64])
def test_a_damaged_secret_is_logged_and_left_alone_and_stops_no_start(network, damaged):
    hub = network.public()
    hub.stop()
    (hub.data / "link.secret").write_bytes(damaged)
    network.home(hub.start()).wait_ready()
    assert "link.secret" in hub.log.read_text() and (hub.data / "link.secret").read_bytes() == damaged


def test_a_key_that_is_mistyped_or_contradicted_is_refused(tmp_path):
    for keys, problem in (["abc"], "64 hex digits"), (["11" * 32, "22" * 32], "two different keys"):
        flags = [word for key in keys for word in ("--connect", f"{key}@127.0.0.1:7400")]
        result = larkspur("node", "--data", tmp_path, "--check", *flags)
        assert result.returncode == 2 and problem in result.stderr
