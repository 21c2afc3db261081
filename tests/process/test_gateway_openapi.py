"""The gateway's OpenAPI document against a running one."""

import json
from functools import reduce
from urllib.parse import unquote

from nodes import ROOT, wait_for
from test_gateway import PAY, ask, gateway
from test_openapi import ANY, validate


def resolved(part, file):
    """With its references filled in, from any file, and no field allowed that it does not name."""
    if isinstance(part, list):
        return [resolved(item, file) for item in part]
    if not isinstance(part, dict):
        return part
    own = {key: resolved(value, file) for key, value in part.items() if key != "$ref"}
    if "$ref" not in part:
        return ({"additionalProperties": False} if "properties" in part else {}) | own
    name, pointer = part["$ref"].split("#/")
    other = file.parent / name if name else file
    keys = [unquote(key).replace("~1", "/") for key in pointer.split("/")]
    return resolved(reduce(dict.__getitem__, keys, json.loads(other.read_text())), other) | own


PATHS = resolved({"$ref": "#/paths"}, ROOT / "src/node/gateway/openapi.json")


def test_what_a_gateway_answers_is_in_its_document_and_the_reverse(network, wallet):
    seen = set()

    def witness(node, path, query="", body=None, key=ANY):
        answer = ask(node, path.format(key=key) + query, body)
        responses = PATHS[path]["get" if body is None else "post"]["responses"]
        status = str(answer.status) if str(answer.status) in responses else "default"
        validate(answer.body, responses[status]["content"][answer.headers["Content-Type"]]["schema"])
        assert answer.body.get("code", "") in responses[status]["description"]
        seen.add((path, status))
        return answer

    node, stingy = gateway(network), gateway(network, flags=["--public-api-rate", 1])
    for body in wallet.pay(), b"junk":
        witness(node, PAY, "?replace=false", body)
    for path in "/v1/fees", "/v1/accounts/{key}":
        for query in "", "?unknown=1":
            witness(node, path, query)
    for path, prefix in ("/v1/ids", "?prefix="), ("/v1/payments", "?payee_prefix="):
        cursor = witness(node, path, f"{prefix}&bits=0&limit=5&after=&wait=20").body["next_after"]
        witness(node, path)
        witness(gateway(network), path, f"{prefix}&after={cursor}")
    witness(node, "/readyz")
    network.home(node)
    wait_for(lambda: witness(node, "/readyz").status == 200, "the gateway to be ready")
    for path in PATHS:
        wait_for(lambda path=path: witness(stingy, path, body=b"" if path == PAY else None).status == 429, "a 429")
    described = {(path, status) for path, item in PATHS.items() for it in item.values() for status in it["responses"]}
    # Only a large pool takes long enough to read. tests/node/gateway_test.cpp has that.
    assert described - seen == {("/v1/ids", "503"), ("/v1/payments", "503")}
