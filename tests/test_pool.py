"""One member sends many blocks' worth at once, with a client that has never heard of `queued`."""

import json
from collections import Counter
from contextlib import ExitStack
from functools import partial
from itertools import cycle

import pytest
from harness import as_released, eventually, fetch, running, stop
from stepwise_client import Client, Key, calls

PAYDAY = 18_000
ARRAY = 6000


def has_votes(api):
    return json.loads(fetch(f"{api}/v1/node") or "{}").get("voting")


def go_back_to_the_release(devnet, index, stack):
    home = devnet.homes[index]
    stop(home)
    devnet.run("node", "release", "--home", home)
    stack.enter_context(running(as_released(home), devnet.folder / f"old{index}.log"))
    eventually("its votes", lambda: has_votes(devnet.apis[index]))


def send(api, transactions):
    """Gives those that got no 202, by the type of their answer."""
    texts, answers = [it.to_json() for it in transactions], []
    for start in range(0, len(texts), ARRAY):
        body = f"[{','.join(texts[start : start + ARRAY])}]".encode()
        answers += json.loads(eventually("an answer", partial(fetch, f"{api}/v1/transactions", body)))
    assert all("id" in it or it["status"] in (429, 503) for it in answers)
    return {sent: it["type"] for sent, it in zip(transactions, answers, strict=True) if "id" not in it}


@pytest.mark.parametrize("released_nodes", [[], [2, 3]], ids=["updated", "half-updated"])
@pytest.mark.parametrize(
    "devnet", [{"block_time": "500ms", "options": ["--cores=1", "--protocol=3"]}], indirect=True
)
def test_a_payday_that_is_resent_to_every_node_runs_once_and_is_passed_by_others(devnet, released_nodes):
    # Blocks then hold up to 2,586 calls, so the payday takes seven at least.
    least = 4 * json.loads(fetch(f"{devnet.apis[0]}/v1/genesis"))["params"]["step_weight"]
    devnet.run("upgrade", "block-weight", least, "--key=net/operators")
    payer, other = (Key.load(devnet.folder / f"genesis/keys/{index}.key") for index in (0, 1))
    with ExitStack() as stack:
        for index in released_nodes:
            go_back_to_the_release(devnet, index, stack)
        start = devnet.status_when("a status", bool)
        chain, call = start["chain_id"], calls.open_account("newcomer")
        payday = [payer.sign(call, chain, start["height"] + 120) for _ in range(PAYDAY)]
        client = Client(devnet.apis[:1], chain)
        quiet = other.sign(calls.open_account("quiet"), chain, payday[0].expires)
        # The signing must not use up their 90 blocks.
        devnet.status_when("their start", lambda status: status["height"] + 90 >= quiet.expires)
        left = send(devnet.apis[0], payday)
        send(devnet.apis[0], [quiet])
        assert set(left.values()) == {"urn:stepwise:queued"}

        pool = devnet.status_when(
            "its queue", lambda it: any(m["queued"] for m in it["node"]["pool"]["members"])
        )
        assert pool["node"]["pool"]["members"][0]["member"] == payday[0].signer
        assert f'pool_member_waiting{{member="{payday[0].signer}"}}' in fetch(f"{devnet.apis[0]}/metrics")
        passed = client.settle(quiet)

        apis = cycle(devnet.apis)

        def resend():
            nonlocal left
            left = send(next(apis), list(left))
            return not left

        eventually("a 202 for each", resend)
        ran, cursor, ids = Counter(), start["height"] + 1, {it.id for it in payday}
        while not ids <= ran.keys():
            page = client.feed(cursor, limit=10_000, wait=5)
            ran.update(it.id for it in page.calls)
            cursor = page.next
            assert page.calls or page.complete_height < payday[0].expires, f"{len(ids - ran.keys())} expired"
        assert set(ran.values()) == {1}
        assert passed.height < page.calls[-1].height
