"""Holds a running node to its OpenAPI document, with requests that schemathesis makes from it."""

import json
import os
import subprocess

from harness import HANG_SECONDS, ROOT, fetch

CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_headers_conformance",
    "response_schema_conformance",
    "negative_data_rejection",
    "unsupported_method",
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
        env=os.environ | {"NO_PROXY": "127.0.0.1"},
        capture_output=True,
        text=True,
        timeout=HANG_SECONDS,
        check=False,
    )


def test_a_migrating_node_keeps_to_its_document(shared_devnet, tmp_path):
    api, document = shared_devnet.apis[0], ROOT / "docs/openapi.json"
    assert json.loads(fetch(f"{api}/openapi.json")) == json.loads(document.read_text())
    shared_devnet.run("devnet", "upgrade", "--dir=net", "--items-per-block=1")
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
