"""The tutorial's payment on the dev chain, with a kill at each save and a proxy that repeats each post at two nodes."""

from contextlib import ExitStack
from itertools import count, cycle

import pytest

from dev_chain import ApiOnly, dev_chain
from faulty_proxy import FaultyProxy
from light_wallets import KINDS, SHOP
from nodes import wait_for
from test_clients import installed  # noqa: F401
from wallet_stage import Stage


def repeating_proxy(nodes):
    """Its answers come from each node in turn. A post goes to the other one first, whose answer is lost."""

    def at_next_node(forward):
        proxy.node = next(turns)
        return forward()

    def at_both(forward):
        at_next_node(forward)
        return at_next_node(forward)

    turns, proxy = cycle(nodes), FaultyProxy(nodes[0], GET=[at_next_node] * 1000, POST=[at_both] * 1000)
    return proxy


@pytest.mark.parametrize("kind", KINDS)
def test_each_order_reaches_every_node_and_is_paid_once(kind, installed, tmp_path):  # noqa: F811
    def is_confirmed_everywhere(payment):
        states = [node.request("GET", f"/v1/transactions/{payment}").body.get("state") for node in nodes]
        lists = [ApiOnly(gateway).get(f"/v1/ids?prefix={payment}")["ids"] for gateway in dev["gateways"]]
        return states + [entry["state"] for listed in lists for entry in listed] == ["confirmed"] * (2 + len(lists))

    with dev_chain() as dev, ExitStack() as stack:
        nodes, payer = [ApiOnly(dev["api"]), ApiOnly(dev["other_api"])], dev["accounts"][0]
        stage = stack.enter_context(Stage(kind, installed, tmp_path / "stage", 0, seed=payer["seed"]))
        stage.where["api"] = stack.enter_context(repeating_proxy(nodes)).api
        paid = {}
        for sync in count(1):
            has_survived = stage.pay(25, order=f"order-{sync}", die_at_sync=sync).id
            paid[sync] = wait_for(lambda: stage.pay(25, order=f"order-{sync}").id, "a retry to succeed")
            if has_survived:
                break
        assert len(set(paid.values())) == len(paid) > 4
        wait_for(lambda: all(map(is_confirmed_everywhere, paid.values())), "every node", 60)
        assert {sync: stage.paid(25, order=f"order-{sync}") for sync in paid} == paid
        for node in nodes:
            assert node.get(f"/v1/accounts/{SHOP}")["balance"] == 25 * len(paid)
            assert node.get(f"/v1/accounts/{payer['key']}")["pending_nonce"] == len(paid)
