"""A node's address, its token and a key's seed, as people give them. No error here quotes what it was given."""

import re
from urllib.parse import SplitResult, urlsplit


def secret_in(text: str) -> str:
    """A file that holds one ends in a newline, and an editor may have put a byte-order mark before it."""
    return text.removeprefix("\ufeff").strip()


def checked_token(token: str | None) -> str:
    token = secret_in(token or "")
    if not re.fullmatch(r"[!-~]*", token):
        raise ValueError("the token must be one word of ASCII, as in the node's api.token")
    return token


def checked_url(api: str) -> SplitResult:
    if re.search(r"[@?#]", api):
        raise ValueError("the node's address can't have a login or a query; give its token as token=")
    shape = re.fullmatch(r"(https?://)?([\w.-]+|\[[\w:.%]+\])(:\d{1,5})?(/[!-~]*)?", api.strip(), re.I)
    if not shape:
        raise ValueError("the node's address must be HOST:PORT, or an http or https URL")
    if shape[2].lower().rstrip(".").endswith(".onion"):
        raise ValueError("an onion name would go to your name server; give the address of a local tunnel to it")
    return urlsplit(shape[0] if shape[1] else f"http://{shape[0]}")
