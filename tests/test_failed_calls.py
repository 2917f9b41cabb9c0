"""A block with an operators' call that failed can be read like any other."""

import json

from harness import RUNTIMES, attempt, eventually, fetch


def test_the_feed_lists_an_operators_call_that_failed_for_the_nodes_own_reason(devnet):
    first = devnet.lock_in("--code", RUNTIMES / "marrow-v2.wasm", "--provisional")
    devnet.await_phase("finished")
    issuer = devnet.run("keys", "show", "net/keys")["public"][0]
    call = json.dumps({"add_currency": {"currency": "USD", "decimals": 2, "issuer": issuer}})
    ended = attempt(
        "upgrade", "call", call, "--key=net/operators", "--node", devnet.apis[0], cwd=devnet.folder
    )
    assert "the upgrade is provisional" in ended.stdout + ended.stderr
    last = devnet.run("status")["height"]

    for node, api in enumerate(devnet.apis):
        devnet.status_when("the call's block", lambda status: status["height"] >= last, node)

        def page(api=api, home=devnet.homes[node]):
            assert "do not fit" not in (home / "node.log").read_text()
            return fetch(f"{api}/v1/feed?from={first}")

        (listed,) = json.loads(eventually("the feed", page))["calls"]
        assert (listed["origin"], listed["status"], listed["postings"]) == ("operators", "failed", [])
        assert listed["error"].startswith("the upgrade is provisional")
