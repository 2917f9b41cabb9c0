"""Members' histories around upgrades that change owners, on a node that ran them and on one that got a later state."""

import json
import os
import shutil

import urllib3
from harness import HANG_SECONDS, PROGRAM, ROOT, RUNTIMES, as_released, eventually, fetch, follower, running
from operators import Operators
from stepwise_client import Client, calls

GIANT = "DE77100000000000000000"
MARK = 424242


def test_only_a_declared_change_of_owner_takes_effect_and_every_node_knows_it(tmp_path):
    with Operators(tmp_path, 6) as net:
        chain, api = net.run("status")["chain_id"], f"http://{follower(net, 'follower')}"
        net.run("tx", "send", calls.open_account("new"), "--key=genesis/keys/0.key")
        paid = net.run("tx", "send", calls.transfer(GIANT, "new", MARK), "--key=genesis/keys")
        client = Client(net.apis[:1], chain, timeout=HANG_SECONDS)
        bank = client.account("new").value.owner
        heir = bytes.fromhex(bank)[::-1].hex()

        (tmp_path / "blocks").mkdir()

        def node():
            # The archive gives it the blocks that it never ran.
            env = os.environ | {"STEPWISE_HISTORY_ARCHIVE": str(tmp_path / "blocks")}
            return running(
                [PROGRAM, "node", "--home", tmp_path / "follower"], tmp_path / "follower.log", env=env
            )

        def answers(api, end):
            """What each member gets for the payment's block, and for the upgrade's."""
            eventually("the node", lambda: fetch(f"{api}/v1/feed?from={end}&min_height={end}"))
            for first in (paid["height"], height):
                eventually("a block", lambda first=first: fetch(f"{api}/v1/feed?from={first}&until={first}"))
            pages = [
                urllib3.request(
                    "GET", f"{api}/v1/feed?from={first}&until={first}&owner={member}", retries=False
                )
                for member in (bank, heir)
                for first in (paid["height"], height)
            ]
            return [(page.status, page.json().get("calls")) for page in pages]

        with node():
            eventually("the payment", lambda: fetch(f"{api}/v1/status?min_height={paid['height']}"))
        net.reach(net.lock_in("--skip-trial", f"--code={RUNTIMES}/faulty/marrow-v2-lossy.wasm"))
        net.await_phase("needs-repair")
        assert "changes the account's owner" in json.dumps(net.run("upgrade", "parked"))
        height = net.lock_in("--skip-trial", f"--code={RUNTIMES}/faulty/marrow-v2-hand-over.wasm")
        net.await_phase("finished")
        assert client.account("new").value.owner == heir

        end = net.run("snapshot", "save", "--out=later")["height"]
        net.run("snapshot", "restore", "later", "--home=follower")
        ran = answers(net.apis[0], end)
        assert [status for status, _ in ran] == [200, 409, 200, 409]
        assert [len(ran[0][1]), len(ran[2][1])] == [1, 0]
        with node():
            assert answers(api, end) == ran
        assert not list(tmp_path.glob("**/owners"))


def test_under_protocol_4_only_the_untried_upgrades_from_before_a_nodes_update_are_served(tmp_path):
    with Operators(tmp_path, 4) as net:
        api, home = f"http://{follower(net, 'follower')}", tmp_path / "follower"
        member = Client(net.apis[:1], net.run("status")["chain_id"]).account(GIANT).value.owner

        def enact(module):
            height = net.lock_in("--skip-trial", f"--code={ROOT}/runtimes/released/{module}.wasm")
            eventually("the follower", lambda: fetch(f"{api}/v1/status?min_height={height}"))
            net.await_phase("finished")
            return height

        def answer(api, first):
            def look():
                url = f"{api}/v1/feed?from={first}&until={first}&owner={member}"
                status = fetch(f"{api}/readyz") and urllib3.request("GET", url, retries=False).status
                return status != 503 and status

            return eventually("an answer", look)

        with running(as_released(home), tmp_path / "old.log"):
            before = enact("0.7.0/marrow-v2")
        # This is how 0.7.0 left a home, since it compared nothing.
        shutil.rmtree(home / "owners")
        with running([PROGRAM, "node", "--home", home], tmp_path / "updated.log"):
            assert [answer(node, 1) for node in (api, net.apis[0])] == [200, 410]
            shutil.copytree(home / "owners", net.homes[0] / "owners", dirs_exist_ok=True)
            assert answer(net.apis[0], 1) == 200
            after = enact("0.7.0/marrow-v3")
        with running([PROGRAM, "node", "--home", home], tmp_path / "restarted.log"):
            eventually("a later block", lambda: fetch(f"{api}/v1/status?min_height={after + 1}"))
            assert [answer(api, first) for first in (before, after, after + 1)] == [410, 410, 200]
