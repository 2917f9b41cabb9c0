"""A follower accepts a payment only once its upstream node has."""

import json

from harness import PROGRAM, eventually, fetch, follower, frozen, running


def test_a_follower_accepts_only_what_its_upstream_node_holds(devnet, tmp_path):
    api = "http://" + follower(devnet, tmp_path / "follower")

    def send(account):
        """Gives the follower's answer for a new transaction."""
        chain = devnet.status_when("a status", lambda _: True, node=1)
        terms = ["--key=net/keys/0.key", "--chain-id", chain["chain_id"], "--expires", chain["height"] + 60]
        signed = devnet.run("tx", "sign", json.dumps({"open": {"account": account}}), *terms)
        return json.loads(fetch(f"{api}/v1/transactions", json.dumps([signed]).encode()) or "[{}]")[0]

    with running([PROGRAM, "node", "--home", tmp_path / "follower"], tmp_path / "log"):
        taken = eventually("an id", lambda: send("ann").get("id"))
        upstream = eventually("a status", lambda: fetch(f"{devnet.apis[0]}/v1/transactions/{taken}"))
        assert json.loads(upstream)["status"] != "unknown"
        with frozen(devnet.pids[0]):
            assert "id" not in send("bob")
        eventually("an id", lambda: send("cy").get("id"))
