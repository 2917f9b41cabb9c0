"""A member's history on followers that were killed in the comparison of owners, or that lack its result."""

import json
import shutil
import signal

import urllib3
from harness import HANG_SECONDS, PROGRAM, RUNTIMES, Devnet, eventually, fetch, follower, running
from stepwise_client import Client, calls

GIANT = "DE77100000000000000000"


def test_a_follower_that_is_killed_before_it_has_compared_owners_gives_a_member_its_history(tmp_path):
    with Devnet(tmp_path, accounts=50) as net:
        chain, api = net.run("status")["chain_id"], f"http://{follower(net, 'follower')}"
        owners = tmp_path / "follower/owners"

        def node():
            command = [PROGRAM, "node", "--home", owners.parent]
            return running(command, tmp_path / "follower.log", signal.SIGKILL)

        net.run("tx", "send", calls.open_account("new"), "--key=genesis/keys/0.key")
        paid = net.run("tx", "send", calls.transfer(GIANT, "new", 1), "--key=genesis/keys")
        bank = Client(net.apis[:1], chain, timeout=HANG_SECONDS).account("new").value.owner
        feed = f"{api}/v1/feed?from=1&owner={bank}"

        def has_history():
            page = json.loads(eventually("the member's feed", lambda: fetch(feed)))
            return paid["id"] in [call["id"] for call in page["calls"]]

        # A folder in place of its draft keeps a result from being stored, however fast the machine is.
        drafts = [owners / f"v1-{chain}-{decision}.new" for decision in range(100)]
        for draft in drafts:
            draft.mkdir(parents=True)
        with node():
            assert eventually("the payment", has_history)
            height = net.lock_in("--skip-trial", f"--code={RUNTIMES}/marrow-v2.wasm")
            end = max(height, net.await_phase("finished")["height"]) + 20
            eventually("checkpoints after the sweep", lambda: fetch(f"{api}/v1/feed?from=1&min_height={end}"))
        for draft in drafts:
            draft.rmdir()
        with node():
            assert has_history()
            eventually("the old state to go", lambda: not (owners / str(height)).exists())

        shutil.rmtree(owners)
        with node():
            eventually("the node", lambda: fetch(f"{api}/v1/status"))
            eventually("the refusal", lambda: urllib3.request("GET", feed, retries=False).status == 410)
            others = net.homes[0] / "owners"
            eventually("a validator's result", lambda: all(it.is_file() for it in others.iterdir()))
            shutil.copytree(others, owners)
            assert has_history()
