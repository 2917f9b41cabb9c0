"""Holds a running node to its OpenAPI document, with requests that schemathesis makes from it."""

import json
import os
import re
import subprocess
from contextlib import closing

import urllib3
from harness import HANG_SECONDS, ROOT, fetch
from mock_chain import MockNode
from stepwise_client import Client, Key, calls

CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_headers_conformance",
    "response_schema_conformance",
    "negative_data_rejection",
    "unsupported_method",
    "no_generated_transaction_is_taken",
]


def schemathesis(document, api, folder, *more):
    command = [
        "schemathesis",
        f"--config-file={ROOT}/tests/schemathesis.toml",
        "run",
        document,
        f"--url={api}",
    ]
    return subprocess.run(
        [*command, f"--checks={','.join(CHECKS)}", *more],
        cwd=folder,
        env=os.environ
        | {"NO_PROXY": "127.0.0.1", "SCHEMATHESIS_HOOKS": f"{ROOT}/tests/schemathesis_checks.py"},
        capture_output=True,
        text=True,
        timeout=HANG_SECONDS,
        check=False,
    )


def test_a_migrating_node_keeps_to_its_document(shared_devnet, tmp_path):
    api, document = shared_devnet.apis[0], ROOT / "docs/openapi.json"
    assert json.loads(fetch(f"{api}/openapi.json")) == json.loads(document.read_text())
    shared_devnet.lock_in("--items-per-block=1")
    shared_devnet.await_phase("migrating")
    ended = schemathesis(document, api, tmp_path)
    assert ended.returncode == 0, ended.stdout
    assert shared_devnet.run("status")["node"]["condition"] == "serving"


def test_a_wrong_document_is_caught(shared_devnet, tmp_path):
    document = json.loads((ROOT / "docs/openapi.json").read_text())
    document["components"]["schemas"]["FeedPage"]["properties"]["next"]["type"] = "integer"
    (tmp_path / "wrong.json").write_text(json.dumps(document))
    ended = schemathesis("wrong.json", shared_devnet.apis[0], tmp_path, "--include-path=/v1/feed")
    assert ended.returncode == 1
    assert "Response violates schema" in ended.stdout


def test_a_signed_transaction_that_breaks_the_document_is_refused_alone_and_in_an_array(shared_devnet):
    """Generated ones would be refused for their signatures, however lax the parser."""
    api = shared_devnet.apis[0]
    client = Client([api], shared_devnet.run("status")["chain_id"], timeout=HANG_SECONDS)
    signed = client.sign(Key.load(shared_devnet.folder / "net/keys/0.key"), calls.open_account("ann"))
    good = json.loads(signed.to_json())
    changes = [{"more": 1}, {"expires": str(good["expires"])}, {"call": json.loads(good["call"])}]
    changes += [{name: good[name] + "00"} for name in ("signer", "nonce", "signature")]
    spoiled = [good | change for change in changes] + [None, signed.to_json()]
    spoiled += [{name: good[name] for name in good if name != missing} for missing in good]

    def send(body):
        answer = urllib3.request(
            "POST", f"{api}/v1/transactions", body=json.dumps(body), timeout=HANG_SECONDS
        )
        return answer.status, answer.json()

    malformed = "urn:stepwise:malformed"
    for bad in spoiled:
        status, problem = send(bad)
        assert (status, problem.get("type")) == (400, malformed), bad
    status, answers = send([*spoiled, good])
    assert status == 202
    assert [answer.get("type") or answer["id"] for answer in answers] == [malformed] * len(spoiled) + [
        signed.id
    ]


def test_a_node_that_takes_a_bad_transaction_is_caught(tmp_path):
    with closing(MockNode({})) as node:
        node.faults["POST /v1/transactions"] = 202, {"id": "00" * 32}, {}
        ended = schemathesis(
            ROOT / "docs/openapi.json", node.url, tmp_path, "--include-path=/v1/transactions"
        )
    assert ended.returncode == 1
    assert "only an array may get 202" in ended.stdout


def test_no_body_or_field_is_described_as_holding_nothing():
    """A generator turns an object with no fields into a type that no value has."""

    def empty(node, path):
        if isinstance(node, dict):
            is_bare = "object" in node.get("type", ()) and not {"properties", "additionalProperties"} & set(
                node
            )
            if is_bare or (path[-2:-1] == ["content"] and "schema" not in node):
                yield path
        if isinstance(node, dict | list):
            for name, child in node.items() if isinstance(node, dict) else enumerate(node):
                yield from empty(child, [*path, name])

    document = json.loads((ROOT / "docs/openapi.json").read_text())
    assert list(empty(document, [])) == []
    manual = (ROOT / "docs/reference/marrow.md").read_text().split("## Queries")[1].split("\n## ")[0]
    documented = {
        name: set(re.findall(r"\w+", fields)) for name, fields in re.findall(r'`{"(\w+)": {(.*?)}}`', manual)
    }
    described = document["components"]["schemas"]["Query"]["properties"]
    assert {name: set(query["properties"]) for name, query in described.items()} == documented
