"""Two makers that a cheat has given different spends of one nonce."""

from nodes import MAKER, makers_of, wait_for
from raw_peer import plant


def two_makers_apart(network, rival, *accounts):
    """Returns a maker, a home node beside it, and a second maker that has signed `rival` and is linked to neither."""
    hub, home = network.watching_pair(*accounts, maker=True)
    far = network.public(flags=["--ledger", "chain", "--block-timeout", 600, *MAKER])
    far.take_block(1, accounts=accounts)
    for node in hub, home, far:
        node.beat(makers=makers_of(hub, far, epoch=2))
    plant(far, [rival])
    wait_for(lambda: far.status()["pledged_bytes"], "the far maker to sign the rival")
    return hub, home, far


def join(maker, hub):
    """Links a maker that had no peer, and waits until its sheets arrive."""
    maker.stop()
    maker.flags = [*maker.flags, "--connect", hub.listen]
    maker.start().wait_watching(1)
    wait_for(lambda: all(each["sheet_age_ms"] is not None for each in hub.status()["makers"]), "its sheets")
