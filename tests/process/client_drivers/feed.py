"""feed.py API DATA CHAIN_FILE CALL runs a `Feeder` on the chain in that file, which forking_chain.py describes."""

import json
import sys
from pathlib import Path

from larkspur import Block, Feeder, Tip

api, data, file, call = sys.argv[1:]
given = json.load(sys.stdin)


def read():
    return json.loads(Path(file).read_text())


class Chain:
    def tip(self):
        return Tip(**read()["tip"])

    def block(self, height):
        block = read()["blocks"].get(str(height))
        if block and (bulk := block.pop("bulk", 0)):
            first = block["transactions"][0]
            block["transactions"] += [f"{first[:10]}{height:032x}{it:032x}{first[74:]}" for it in range(bulk)]
        return block and Block(**block)

    def accounts(self, block_hash, keys):
        state = read()["states"].get(block_hash)
        return None if state is None else [account(key, *state.get(key, "00")) for key in keys]

    def all_accounts(self, block_hash):
        chain = read()
        return None if block_hash not in chain["states"] else every_account(chain, chain["states"][block_hash])


def account(key, balance, nonce):
    return {"key": key, "balance": int(balance), "next_nonce": int(nonce)}


def every_account(chain, state):
    for number in range(chain["fillers"]):
        yield account(f"{number:064x}", number, 0)
    if chain["breaks"]:
        raise ConnectionResetError("the chain's database went away")
    for key in sorted(state):
        yield account(key, *state[key])


def say(line):
    print(json.dumps(line), flush=True)


feeder = Feeder(Chain(), api, token=lambda: Path(data, "chain.token").read_text(), timeout=given.get("timeout", 30),
                on_retry=lambda why: say({"retry": str(why)}))
try:
    if call == "run":
        feeder.run(on_error=lambda error: say({"error": str(error)}))
    say(feeder.feed() if call == "feed" else feeder.draft(given["parent"], given["time"], given["max_bytes"]))
except Exception as error:
    say({"error": str(error)})
