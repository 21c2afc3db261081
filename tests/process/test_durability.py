"""What survives a crash, a restart, a wiped disk and a full pool."""

import shutil
import signal

import pytest

from nodes import larkspur, wait_for
from payments import ids
from raw_peer import plant


def test_a_node_killed_right_after_acknowledging_with_no_peers_relays_once_it_is_back(network, wallet):
    hub = network.public()
    hub.stop()
    home = network.home(hub)
    payments = home.accept(wallet.pay_many(20))
    home.kill()

    home.start()
    assert {home.state(payment) for payment in payments} == {"relaying"}
    hub.start().wait_holds(payments)
    home.wait_holds(payments)


def test_a_full_pool_refuses_wallets_loses_nothing_and_still_relays(network, wallet):
    hub = network.public()
    small = network.home(hub, flags=["--pool-mb", 1]).wait_ready()
    acknowledged = small.accept(wallet.pay_many(512, size=1024))  # up to half full, an ordinary fee must do
    ample = 256 * 1024  # the least fee rises as a pool fills, to 256 for each byte, and must not be what stops us
    while (answer := small.submit(payment := wallet.pay(size=1024, fee=ample))).status == 202:
        acknowledged.append(payment)
        assert len(acknowledged) <= 1024
    assert answer.status == 503 and answer.body["code"] in ("pool-full", "queue-full")
    small.wait_holds(acknowledged)

    answer = small.submit(wallet.pay())
    assert (answer.status, answer.body["code"], answer.headers["Retry-After"]) == (503, "pool-full", "1")
    small.accept(acknowledged[:1])
    acknowledged += hub.accept(wallet.pay_many(20))
    for node in hub, small:
        node.wait_holds(acknowledged)
        assert node.pool_ids() == ids(acknowledged)


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGINT, signal.SIGKILL])
def test_a_restart_leaves_the_pool_stream_unchanged(pair, wallet, ending):
    hub, home = pair
    home.wait_holds(home.accept(wallet.pay_many(100)) + hub.accept(wallet.pay_many(100)))
    before = home.pool()
    if ending == signal.SIGKILL:
        home.kill()
    else:
        home.stop(ending)
        assert not (home.data / "api.address").exists()

    assert home.start().pool() == before
    home.wait_holds(hub.accept([wallet.pay()]))
    assert home.pool()[:-1] == before and home.pool()[-1]["seq"] == 201


def test_a_second_node_on_one_folder_is_refused_and_disturbs_nothing(lone, wallet):
    second = larkspur("node", "--data", lone.data, "--network", "test", "--api", "127.0.0.1:0")
    assert second.returncode == 1 and str(lone.data) in second.stderr
    assert (lone.data / "api.address").read_text().strip() == lone.api
    lone.accept([wallet.pay()])


@pytest.mark.parametrize("wiped", [False, True], ids=["restarted", "wiped"])
def test_a_node_that_was_away_catches_up_with_no_new_traffic(pair, wallet, wiped):
    hub, home = pair
    payments = home.accept(wallet.pay_many(100))
    hub.wait_holds(payments)
    home.kill()
    if wiped:
        shutil.rmtree(home.data)
    payments += plant(hub, wallet.pay_many(3000))

    home.start().wait_ready()
    assert home.status()["pool"]["transactions"] == len(payments)
    home.wait_holds(payments)


def test_a_home_node_hands_over_what_only_it_has(network, pair, wallet):
    hub, home = pair
    payments = plant(hub, wallet.pay_many(500))
    home.wait_holds(payments)
    hub.kill()
    shutil.rmtree(hub.data)
    home.stop()

    other = network.home(hub.start())
    wait_for(other.peers, "the other home node to connect")
    home.start()
    other.wait_holds(payments)


@pytest.mark.parametrize("cause", [signal.SIGQUIT, signal.SIGSEGV])
def test_a_node_that_a_signal_ends_says_so_in_its_log(lone, cause):
    if lone.is_sanitized() or signal.getsignal(cause) == signal.SIG_IGN:
        pytest.skip("the node leaves this signal as it found it")
    lone.process.send_signal(cause)
    assert lone.wait_exit() == -cause
    assert lone.log.read_text().endswith(f"dies of {cause.name}\n")
