"""The key of wallet.py, and what its earlier releases kept beside that.

They had no book, but a few payments and the expiry of each nonce. Those stay in the file, and begin the book.
"""

import fcntl
import json
import os
import time
from pathlib import Path
from typing import Any

from larkspur import Key, Node, Payment

MEMBERS = {"seed", "has_books", "nonce", "expiries", "unsent", "aside", "refused", "orders"}
OLD_LIFE_MINUTES = 20
LATE_BLOCK_MINUTES = 5


def save(file: Path, document: dict[str, Any]) -> None:
    with open(os.open(f"{file}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as draft:
        json.dump(document, draft)
        draft.flush()
        os.fsync(draft.fileno())
    os.replace(f"{file}.new", file)
    folder = os.open(file.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


def once_each(members: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(dict(members)) < len(members):
        raise ValueError("it has a member twice")
    return dict(members)


class KeyFile:
    def __init__(self, file: Path, seed: str | None):
        """It stops at whatever it does not understand, since a payment that it overlooked might be made twice."""
        self._file = file.resolve()  # or saving would replace a link, and leave two wallets with one key
        with open(f"{self._file}.lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not self._file.exists():
                save(self._file, {"seed": (Key(seed) if seed else Key.generate()).seed, "has_books": True})
            try:
                saved = json.loads(self._file.read_bytes(), object_pairs_hook=once_each)
                if not set(saved) <= MEMBERS:
                    raise ValueError(f"its members must be among {', '.join(sorted(MEMBERS))}")
                self.key = Key(saved["seed"])
                if seed and Key(seed).public != self.key.public:
                    raise ValueError("it has another key than --seed. Name a new file with --file")
                if "has_books" not in saved:
                    self._begin_books(saved)
                self.expiries = {int(nonce): int(expiry) for nonce, expiry in saved.get("expiries", {}).items()}
            except (ValueError, LookupError, TypeError, AttributeError, OverflowError) as error:
                raise ValueError(f"cannot use {file}: {error}. Keep it: it holds your key.") from None

    def book(self, network: str) -> Path:
        return Path(f"{self._file}.{network}.book")

    def _begin_books(self, saved: dict[str, Any]) -> None:
        """In the client's format 2. Earlier releases then refuse the file, since it has a member that they lack."""
        books: dict[str, dict[str, Any]] = {}
        for kind in "refused", "aside", "unsent":
            kept = [saved["unsent"]] if kind == "unsent" else saved.get(kind, [])
            for payment in map(Payment.from_hex, filter(None, kept)):
                order = saved.get("orders", {}).get(payment.id)
                entry = {"order": order, "payment": payment.hex, "finished": kind == "aside" and order is not None,
                         "replacement": None, "outcome": None, "given_up": False}
                book = books.setdefault(payment.network, {"format": 2, "signed": [], "refused": []})
                book["refused" if kind == "refused" else "signed"].append(entry)
        for network, book in books.items():
            save(self.book(network), book)
        if "nonce" in saved:  # the first layout only counted them
            expiry = int(time.time() // 60) + OLD_LIFE_MINUTES
            saved["expiries"] = dict.fromkeys(map(str, range(saved.pop("nonce"))), expiry)
        save(self._file, saved | {"has_books": True})


class NodeBesideOldFile(Node):
    """It counts a nonce as pending while a payment of an earlier release may hold it."""

    def __init__(self, file: KeyFile, api: str, **options: Any):
        super().__init__(api, **options)
        self._expiries = file.expiries

    def account(self, key: str) -> dict[str, Any]:
        account = super().account(key)
        nonce = account.get("pending_nonce", account["next_nonce"])
        while self._expiries.get(nonce, 0) + LATE_BLOCK_MINUTES > time.time() // 60:
            nonce += 1
        return account | {"pending_nonce": nonce}
