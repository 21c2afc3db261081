"""How far a watch has been read, in terms that hold at each of its nodes. It makes no request."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from .watch_sales import Sales


@dataclass
class Progress:
    address: str  # of the node
    height: int  # it can tell nothing new of the blocks up to here
    due: int | None  # it must be read up to this block, since another node had a gap
    gaps: set[tuple[int, str, Any]] = field(default_factory=set)  # its own, for which the others are being read


class Place:
    def __init__(self, text: str, addresses: Sequence[str], depth: int):
        """Older releases wrote only the first parts of the text."""
        cursor, height, began, due, highest, tip, tip_hash, source = (text.split("/", 7) + [""] * 7)[:8]
        tip_hash, _, marks = tip_hash.partition("~")
        self.sales = Sales(marks)
        self.cursor = cursor  # at the node that gave the last page
        self.nodes = [Progress(address, int(height or 0), int(due) if due else None) for address in addresses]
        self._began = began  # no node has been read for the blocks up to here
        # The newest word that was read: its node, and that node's newest block. A fork may have dropped a higher.
        self.source, self.tip, self._hash = source, int(tip or height or 0), tip_hash
        self.highest = int(highest or self.tip - 1)
        self._depth = depth

    @property
    def lowest(self) -> int:
        return min(node.height for node in self.nodes)

    def __str__(self) -> str:
        due = max((node.due for node in self.nodes if node.due is not None), default="")
        block = f"{self._hash}~{self.sales.marks()}".rstrip("~")
        parts = self.cursor, self.lowest, self._began, due, self.highest, self.tip, block, self.source
        return "/".join(map(str, parts))

    def may_be_current(self, node: Progress, status: dict[str, Any], height: int) -> bool:
        """Whether it is worth reading. Only a page can show that it is current."""
        return bool(status.get("watching")) and (node.address == self.source or status["chain"]["height"] >= height)

    def take(self, node: Progress, page: dict[str, Any], keys_were_fresh: bool) -> tuple[list[dict[str, Any]], bool]:
        """Moves past a node's page. Returns the events that are news, and whether the reader has caught up."""
        self.cursor, self._began = page["next_after"], self._began or str(page["height"])
        began = int(self._began)
        # A key that reached only this node late was at the node from which its height came.
        known = {"late-watch": began, "late-key": max(began, node.height if keys_were_fresh else 0)}
        events = [it for it in page["events"] if it.get("reason") not in known or it["height"] > known[it["reason"]]]
        self._note_gaps(node, events, page["height"])
        is_current = self._take_word(node, page) and page["caught_up"] and page["watching"]
        if is_current:
            self._note_read(node, page)
        return events, is_current

    def go_back_to(self, tip: int) -> None:
        """What was read above the nodes' newest block came from no chain, so all that they have is read again."""
        self.cursor, self._began = "", str(min(int(self._began or tip), tip))
        self.source, self.tip, self._hash, self.highest = "", tip, "", tip - 1
        for node in self.nodes:
            node.height, node.due = node.height if node.height < tip else 0, None

    def _take_word(self, node: Progress, page: dict[str, Any]) -> bool:
        """False if it may lack a fork that was read. A node is `watching` for a while after its blocks have stopped."""
        if page["starts_over"] and node.address == self.source:
            self.source = ""  # its disk may be an older one
        height, block = page["height"], page.get("hash", "")
        has_same_tip = (height, block) == (self.tip, self._hash)
        if not (node.address == self.source or has_same_tip or height > self.highest):
            return False
        self.source, self.tip, self._hash = node.address, height, block
        self.highest = max(height, self.highest)
        return True

    def _note_gaps(self, node: Progress, events: list[dict[str, Any]], tip: int) -> None:
        """The other nodes may know what this one missed."""
        gaps = {(it.get("height", tip), it["reason"], it.get("seq")) for it in events if it["type"] == "gap"}
        for height, *_ in gaps - node.gaps:
            for other in self.nodes:
                if other is not node:
                    other.due = max(other.due or 0, height)
        node.gaps |= gaps

    def _note_read(self, node: Progress, page: dict[str, Any]) -> None:
        self.highest = min(self.highest, self.tip + self._depth)
        if page["complete_through"] >= (node.due or 0):
            node.due = None
        served = [each for each in self.nodes if each.due is None]
        for each in served:
            each.height = max(0, min(max(each.height, page["complete_through"]), self.tip - self._depth))
            if len(served) == len(self.nodes):
                each.gaps.clear()
