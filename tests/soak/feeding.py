"""The chain's software beside a node.

A block has `parent`, `height`, `hash`, `time`, `txs`, and `accounts`, which maps a key to its balance and next nonce.
"""

import json

from tests.promises.steps import NO_BLOCK, heartbeat, snapshot_lines


def _down_from(block):
    while block:
        yield block
        block = block.parent


def _listed(accounts):
    return [{"key": key, "balance": balance, "next_nonce": nonce} for key, (balance, nonce) in accounts.items()]


def _changes(blocks):
    """They are given newest first."""
    return {key: account for block in reversed(list(blocks)) for key, account in block.accounts.items()}


async def _ask(node, method, path, body=None):
    token = (node.data / "chain.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"} | ({"Content-Type": "application/json"} if method == "POST" else {})
    body = json.dumps(body).encode() if isinstance(body, dict) else body
    status, text = await node.call(path, body, headers, method=method)
    return status, json.loads(text or "{}")


async def _post_to_an_old_release(node, top, newest):
    """Releases up to `96436352` take one block at a time, and answer 204."""
    block = {"height": top.height, "hash": top.hash, "parent": top.parent.hash if top.parent else NO_BLOCK["hash"],
             "time": top.time, "confirmed": [tx.id for tx in top.txs], "accounts": _listed(top.accounts)}
    status, answer = await _ask(node, "POST", "/v1/chain/blocks", block | ({} if newest else {"catching_up": True}))
    return 200 if status == 204 else status, answer


async def bring(node, top, newest, since=0, snapshot=False, final=0):
    """Takes the node to that block in one step, which skips any blocks up to `since`. Returns status and answer."""
    status, head = await _ask(node, "GET", "/v1/chain")
    if status == 404:
        return await _post_to_an_old_release(node, top, newest)
    if status != 200:
        return status, head
    known, path, keep = {block["hash"]: block for block in head["recent"]}, [], NO_BLOCK
    for block in _down_from(top):
        if block.hash in known and not head["needs_snapshot"]:
            keep = known[block.hash]
            break
        path.append(block)
    blocks = [{"height": block.height, "hash": block.hash, "time": block.time, "failed": [],
               "transactions": [tx.raw.hex() for tx in block.txs]} for block in reversed(path) if block.height > since]
    step = heartbeat(head, keep=keep, blocks=blocks, accounts=_listed(_changes(path)), newest=newest, final=final)
    if not snapshot and not head["needs_snapshot"]:
        status, answer = await _ask(node, "POST", "/v1/chain", step)
        if answer.get("code") == "missing-accounts":
            every = _changes(_down_from(top))
            step["accounts"] += _listed({key: every.get(key, (0, 0)) for key in answer["keys"]})
            status, answer = await _ask(node, "POST", "/v1/chain", step)
        if answer.get("code") != "needs-snapshot":
            return status, answer
    lines = snapshot_lines(step | {"accounts": _listed(_changes(_down_from(top)))})
    return await _ask(node, "PUT", "/v1/chain/snapshot", b"".join(lines))
