"""Damages a sound record in many ways, to show that the judge can fail."""

import collections
import copy

from .service_judge import ServiceJudge as Judge


def doctored(r):
    """Yields the start of the violation that must be reported, and a damaged copy of the record of one node."""
    node = min(r.nodes[1:], key=lambda node: len(node.faults))
    key, judge = r.keys[0], Judge(r, node, collections.Counter())
    events, last = node.streams[key], node.lookups[-1]
    own = [lookup for lookup in node.lookups if lookup[0] > r.end and lookup[2] in judge.acknowledged]
    paid = next(lookup for lookup in own if judge.verdicts(r.txs[lookup[2]], r.end, r.end) == {"confirmed"})
    unpaid = next(lookup[2] for lookup in own if lookup[2] in node.lists[-1][2])
    sale = next(e["id"] for e in reversed(events) if e["type"] == "confirmed")

    def with_(**fields):
        other = copy.copy(node)
        vars(other).update(fields)
        return other

    def saying(state):
        return with_(lookups=node.lookups + [(*paid[:3], state, None, None)])

    def adding(**event):
        more = {"seq": len(events) + 1, "at_ms": r.end * 1000} | event
        return with_(streams={key: events + [more]})

    yield "replaced-where-confirmed", saying("replaced")
    yield "seen-where-confirmed", saying("seen")
    yield "not-found-of-a-known-payment", saying("not-found")
    yield "wrong-height", with_(lookups=node.lookups + [(*paid[:4], 1, None)])
    yield "confirmed-where-open", with_(lookups=node.lookups + [(*last[:2], unpaid, "confirmed", None, None)])
    yield "seen-with-no-witness", with_(lookups=[(*one[:3], one[3].replace("relaying", "seen"), *one[4:])
                                                 for one in node.lookups])
    yield "copy-lacks", with_(changes=[change for change in node.changes if change[2] != unpaid])
    yield "copy-has-too-much", with_(changes=[change for change in node.changes if change[3] != "replaced"])
    yield "stream-rewritten", with_(streams={key: events[:1] + events[2:]})
    yield "stream-ends-open", adding(type="unsettled", id=sale)
    yield "needless-skipped-blocks", adding(type="gap", reason="skipped-blocks", height=1)
    yield "no-gap", with_(streams={key: [event for event in events if event["type"] != "gap"]})
    yield "acknowledged-and-not-in-the-pool", with_(lists=[(*one[:2], one[2] - {unpaid}) for one in node.lists])
    yield "delivered-twice", with_(entries=node.entries + node.entries[:1])

    def answering(kind, **changes):
        asks = [ask._replace(answer=ask.answer | {name: change(ask.answer[name]) for name, change in changes.items()})
                for ask in node.asks[kind] if ask.status == 200]
        return with_(asks=node.asks | {kind: asks})

    def without(kind):
        return lambda events: [event for event in events if event["type"] != kind] or events

    yield "best-is-no-block", answering("best", entries=lambda entries: entries[::-1])
    yield "best-leaves-out", answering("best", entries=lambda entries: entries[:100])
    yield "acknowledged-and-not-found", answering("lookup", found=lambda ids: ids[::2])
    yield "wrong-pending-account", answering("account", available=lambda amount: amount + 1)
    yield "watch-rewritten", answering("watch", events=without("covered"))
    yield "from-height-ends", answering("from_height", events=without("confirmed"))


def missed(r):
    """The kinds of damage that the judge did not report."""
    return [kind for kind, node in doctored(r)
            if not any(found.startswith(kind) for found, *_ in Judge(r, node, collections.Counter()).all())]
