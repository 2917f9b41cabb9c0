"""One lying node changes nothing that a command prints, and real nodes give comparable answers."""

import json
from contextlib import ExitStack
from dataclasses import replace

import pytest
import urllib3
from harness import HANG_SECONDS, PROGRAM, attempt, eventually, fetch, follower, running, stepwise
from mock_chain import CHAIN_ID, LOST, SILENT, MockNode, problem
from mock_client import KEY, connect, payment
from stepwise_client import Client, Key, Succeeded, Unavailable, Unknown, calls
from test_client_liars import MONEY, busy, forge

ANN = json.dumps({"account": {"account": "ann"}})
CALL = {
    "height": 5,
    "index": 0,
    "time_ms": 1,
    "id": "44" * 32,
    "expires": 9,
    "call": "{}",
    "status": "succeeded",
}
# Each command, and what a liar puts in its answer.
READS = [
    (["query", ANN], {"result": None}),
    (["query", ANN], {"height": 9000}),
    (["status"], {"state_root": "77" * 32}),
    (["status"], {"height": 9000}),
    (["balance", "ann"], {"balances": MONEY}),
    (["statement", "ann", "--from=1"], {"closing": MONEY}),
    (["payment", "--id", "44" * 32], {"calls": [CALL]}),
    (["payment", "--reference=rent"], {"calls": [CALL]}),
    (["feed", "--from=1", "--chain-id", CHAIN_ID], {"height": 9000}),
]


@pytest.fixture
def nodes(shared_devnet):
    nodes = [MockNode({}) for _ in range(3)]
    for node in nodes:
        node.whole_status = shared_devnet.run("status") if node is nodes[0] else nodes[0].whole_status
        forge(node, {"block_hash": "55" * 32})
    yield nodes
    for node in nodes:
        node.close()


def named(nodes):
    return "--node=" + ",".join(node.url for node in nodes)


@pytest.mark.parametrize("liar", range(3))
def test_one_liar_in_any_position_changes_no_read(nodes, liar):
    truth = nodes[liar].answer
    for command, lie in READS:
        nodes[liar].answer = truth
        right = stepwise(*command, named(nodes))
        forge(nodes[liar], lie)
        assert stepwise(*command, named([nodes[liar]])) != right, "one URL is believed"
        assert stepwise(*command, named(nodes)) == right, command


@pytest.mark.parametrize("lie", [{"stage": "locked-in"}, {"mode": "provisional"}, {"skip_trial": True}])
def test_one_of_two_cannot_fake_the_terms_or_stage_of_an_upgrade(nodes, lie):
    terms = {"code_hash": "66" * 32, "height": 300, "layout": 2, "ceiling": {}, "skip_trial": False}
    counts = {"sequence": 0, "lock_height": 298, "ready": 3, "needed": 3, "validators": []}
    upgrade = counts | {"stage": "ready", "terms": terms}
    for node in nodes:
        forge(node, {"upgrade": upgrade})
    forge(nodes[0], {"upgrade": upgrade | (lie if "stage" in lie else {"terms": terms | lie})})
    assert stepwise("status", named(nodes[1:]))["upgrade"]["stage"] == "ready"
    assert attempt("status", named(nodes[:2]), "--timeout=500ms").returncode == 4
    with pytest.raises(Unavailable):
        connect(nodes[:2], timeout=0.3).status()


def test_a_search_finds_the_copy_with_no_start_that_ran_before_a_later_start(nodes, tmp_path):
    first = payment(expires=150)
    again = KEY.resign(replace(first, starts=120))
    (file := tmp_path / "again.json").write_text(again.to_json())
    nodes[0].ran[first.id], nodes[0].forgetful = 60, True
    assert stepwise("tx", "send", "--signed", file, named(nodes[:1]))["height"] == 60
    assert connect(nodes[:1]).settle(again) == Succeeded(60)
    nodes[0].first_block = 100
    assert attempt("tx", "send", "--signed", file, named(nodes[:1])).returncode == 4
    assert isinstance(connect(nodes[:1]).settle(again), Unknown)


def test_one_of_two_cannot_fake_a_read(nodes):
    truth = nodes[0].answer
    for command, lie in READS[:-1]:
        nodes[0].answer = truth
        forge(nodes[0], lie)
        ended = attempt(*command, named(nodes[:2]), "--timeout=500ms")
        assert (ended.returncode, ended.stdout) == (4, ""), command


def test_a_read_counts_while_one_of_two_is_down_only_if_either_is_trusted(nodes, tmp_path):
    nodes[0].faults[""], nodes[1].checkpoint = LOST, f"200-{'ab' * 32}"
    read = ["query", ANN, named(nodes[:2]), "--seen", tmp_path / "seen"]
    assert attempt(*read, "--timeout=1s").returncode == 4 and not (tmp_path / "seen").exists()
    assert stepwise(*read, "--trust-either")["result"]
    assert (tmp_path / "seen").read_text().split() == [CHAIN_ID, nodes[1].checkpoint]


@pytest.mark.parametrize("fault", [None, SILENT])
def test_a_refusal_is_final_whatever_one_node_does(nodes, fault):
    nodes[0].faults[""] = fault
    nodes[1].faults[""] = nodes[2].faults[""] = problem(400, "bad-query")
    assert attempt("query", "{}", named(nodes)).returncode == 1


def test_nodes_meet_at_a_later_height_and_a_liar_cannot_choose_an_older_one(nodes):
    for node, height, step in zip(nodes, [190, 200, 205], [0, 2, 2]):
        busy(node, height, step)
    assert stepwise("query", "{}", named(nodes)) == {"height": 207, "result": 207}


@pytest.mark.parametrize("liar", range(3))
@pytest.mark.parametrize("lie", [f"9000-{'cd' * 32}", f"200-{'cd' * 32}", f"5-{'cd' * 32}", None])
def test_one_liar_in_any_position_changes_no_checkpoint(nodes, tmp_path, liar, lie):
    (file := tmp_path / "seen").write_text(f"{CHAIN_ID} 100-{'11' * 32}\n")
    for node in nodes:
        node.checkpoint = lie if node is nodes[liar] else f"200-{'ab' * 32}"
    stepwise("query", ANN, "--seen", file, named(nodes))
    assert file.read_text().split() == [CHAIN_ID, f"200-{'ab' * 32}"]


def test_a_node_answers_from_a_block_that_it_has_just_passed(shared_devnet):
    api, chain = shared_devnet.apis[0], shared_devnet.run("status")["chain_id"]
    client, key = (
        Client([api], chain, timeout=HANG_SECONDS),
        Key.load(shared_devnet.folder / "net/keys/0.key"),
    )
    names = (f"new{number}" for number in range(10**6))

    def read(account, at, least=0):
        query, url = json.dumps({"account": {"account": account}}), f"{api}/v1/query?min_height={least}"
        return urllib3.request(
            "POST", url, body=query, headers={"Stepwise-At": str(at)}, retries=False
        ).json()

    def before_an_opening():
        """A busy machine may let the moment pass."""
        opened = client.settle(client.sign(key, calls.open_account(account := next(names)))).height
        answer = read(account, opened - 1)
        assert bool(answer["result"]) == (answer["height"] >= opened)
        return answer["height"] == opened - 1 and (account, opened)

    account, opened = eventually("an answer from the block before", before_an_opening)
    assert read(account, opened - 1, opened)["result"] and read(account, 10**9)["result"]
    eventually("that state to go", lambda: read(account, opened - 1)["result"])
    assert read(account, "yesterday")["type"] == "urn:stepwise:malformed"


def test_two_followers_agree_on_a_busy_account(devnet):
    chain, key = devnet.run("status")["chain_id"], Key.load(devnet.folder / "net/keys/0.key")
    with ExitStack() as stack:
        urls = []
        for name in ["one", "other"]:
            urls.append("http://" + follower(devnet, home := devnet.folder / name))
            stack.enter_context(running([PROGRAM, "node", "--home", home, "--statements"], f"{home}.log"))
        eventually("both", lambda: all(fetch(f"{url}/readyz") for url in urls))
        client, both = Client(urls, chain, timeout=HANG_SECONDS), "--node=" + ",".join(urls)
        for account in ("ann", "bob"):
            assert isinstance(client.settle(client.sign(key, calls.open_account(account))), Succeeded)
        for hold in range(5):
            paid = client.sign(key, calls.place_hold("ann", hold, 0, "busy"))
            height = client.settle(paid).height
            assert int(client.seen.split("-")[0]) >= height
            assert client.account("ann").height >= height and client.status().height >= height
            assert client.statements.balance("ann").height >= height
            assert client.statements.payment(paid.id).height == height
            assert stepwise("payment", "--id", paid.id, both)["calls"][0]["height"] == height
            for command in (["query", ANN], ["status"], ["balance", "ann"], ["statement", "ann", "--from=1"]):
                stepwise(*command, both, f"--timeout={HANG_SECONDS}s")
