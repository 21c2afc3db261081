"""A shop that asks its node whether to ship, in turn for each payment that its stream calls covered."""

import collections
import itertools
import time

from .chain_record import Quote
from .shop_checker import STEPS


class Till:
    def __init__(self, node, record):
        self.node, self.record = node, record
        self.turns = collections.defaultdict(dict)  # By the payer's role, so that honest payments crowd out no cheat's.

    def note(self, event):
        if event.type in STEPS:
            turns = self.turns[self._kind(event.tx)]
            turns.pop(event.tx, None)
            if event.type == "covered":
                turns[event.tx] = None

    def questions(self, api, count):
        """That many of each kind of payer, those first that were asked about longest ago."""
        for turns in self.turns.values():
            for tx in list(itertools.islice(turns, count)):
                turns[tx] = turns.pop(tx)
                yield self._ask(api, tx)

    def _kind(self, tx):
        role = self.record.payments[tx].role
        return "honest" if role in ("honest", "ignored", "burst") else role if role == "trickster" else "other cheat"

    async def _ask(self, api, tx):
        sent = time.time()
        answer = (await api.transaction(tx)).json
        seconds = answer.get("covered_for_ms", 0) / 1000
        self.record.quotes.append(Quote(self.node, tx, sent, time.time(), answer.get("covered", False), seconds,
                                        answer.get("pledged", False)))
