"""Reads and checkpoints, against mock nodes of which one lies."""

import hashlib
import socket
import threading
import time
from contextlib import suppress

import pytest
from harness import HANG_SECONDS
from mock_chain import CHAIN_ID, LOST, SILENT, problem
from mock_client import KEY, QUERY, connect, mock_nodes, payment
from stepwise_client import Client, Refused, Succeeded, Unavailable
from stepwise_client.exchange import exchange

pytestmark = pytest.mark.offline

nodes = pytest.fixture(mock_nodes, name="nodes")

MONEY = [{"asset": "MRW", "bucket": "available", "amount": "777"}]
CALL = {"height": 5, "index": 0, "time_ms": 1, "id": "44" * 32, "signer": None, "call": "{}", "error": None}
PAID = {"calls": [CALL | {"status": "succeeded"}]}
# Each read, and what a liar puts in its answer.
READS = {
    "account": (lambda it: it.account("ann"), {"result": None}),
    "its height": (lambda it: it.account("ann"), {"height": 9000}),
    "status": (lambda it: it.status().layout, {"layout": 9}),
    "the status's height": (lambda it: it.status().height, {"height": 9000}),
    "balance": (lambda it: it.statements.balance("ann"), {"balances": MONEY}),
    "statement": (lambda it: it.statements.statement("ann", 1), {"closing": MONEY}),
    "its end": (lambda it: it.statements.statement("ann", 1), {"to": 9000}),
    "payment": (lambda it: it.statements.payment("44" * 32), PAID),
    "search": (lambda it: it.statements.payments("rent"), PAID),
}


def forge(node, fields):
    truth = node.answer

    def answer(*request):
        status, body, headers = truth(*request)
        return status, body | fields if isinstance(body, dict) else body, headers

    node.answer = answer


def sealed(height, seal=b"seal"):
    header = height.to_bytes(8, "little")
    block = hashlib.sha256(b"stepwise-header-v1" + header).hexdigest()
    return f"{height}-{block}-{(header + len(seal).to_bytes(4, 'little') + seal).hex()}"


@pytest.mark.parametrize("nodes", [3], indirect=True)
@pytest.mark.parametrize("liar", range(3))
def test_one_liar_in_any_position_changes_no_read(nodes, liar):
    truth = nodes[liar].answer
    for name, (read, lie) in READS.items():
        nodes[liar].answer = truth
        right = read(connect([nodes[liar]]))
        forge(nodes[liar], lie)
        assert read(connect([nodes[liar]])) != right, "one URL is believed"
        client = connect(nodes)
        assert (read(client), client.height) == (right, 200), name


@pytest.mark.parametrize("name", READS)
def test_one_of_two_cannot_fake_a_read_or_its_refusal(nodes, name):
    read, lie = READS[name]
    forge(nodes[0], lie)
    with pytest.raises(Unavailable):
        read(connect(nodes, timeout=0.3))
    nodes[0].faults = {
        path: problem(400, "malformed") for path in ("GET /v1/b", "GET /v1/p", "GET /v1/state", QUERY)
    }
    with pytest.raises(Unavailable):
        read(connect(nodes, timeout=0.3))


def test_a_read_counts_while_one_of_two_is_down_only_if_either_is_trusted(nodes):
    nodes[0].faults[""], nodes[1].checkpoint = LOST, sealed(200)
    with pytest.raises(Unavailable, match="trust_either"):
        connect(nodes, timeout=0.5).account("ann")
    client = connect(nodes, trust_either=True)
    assert client.account("ann").value and client.seen == sealed(200)


@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_a_refusal_needs_the_deciding_nodes(nodes):
    nodes[0].faults[QUERY] = problem(400, "bad-query")
    assert connect(nodes).account("ann").value
    nodes[3].faults[QUERY] = nodes[2].faults[QUERY] = nodes[0].faults[QUERY]
    with pytest.raises(Refused, match="bad-query"):
        connect(nodes).account("ann")


def busy(node, height, step):
    """Its account changes in every block, and it is `step` blocks further at each query."""
    truth, node.height = node.answer, height

    def answer(path, parameters, body):
        if path != "/v1/query":
            return truth(path, parameters, body)
        if node.height < 2**63 <= int(parameters["at"] or 0):
            return problem(400, "malformed")
        node.height += step
        at = min(int(parameters["at"] or node.height), node.height)
        return 200, {"height": at, "result": at}, {}

    node.answer = answer


def test_nodes_that_are_never_at_one_height_meet_at_the_later_one(nodes):
    busy(nodes[0], 200, 2)
    busy(nodes[1], 205, 2)
    read = connect(nodes).query({})
    assert (read.height, read.value) == (207, 207)


def test_a_node_of_0_8_0_that_ignores_the_named_height_still_confirms_a_read(nodes):
    busy(nodes[0], 200, 1)
    busy(nodes[1], 205, 1)
    newer = nodes[0].answer
    nodes[0].answer = lambda path, parameters, body: newer(path, parameters | {"at": None}, body)
    assert connect(nodes).query({}).height == 206


@pytest.mark.parametrize("nodes", [3], indirect=True)
@pytest.mark.parametrize("claimed", [190, 2**64])
def test_a_liar_cannot_choose_the_block_of_an_answer(nodes, claimed):
    busy(nodes[0], claimed, 0)
    busy(nodes[1], 200, 2)
    busy(nodes[2], 205, 2)
    assert connect(nodes).query({}).height == 207


@pytest.mark.parametrize("nodes", [3], indirect=True)
def test_one_liar_neither_ends_the_feed_nor_keeps_it_from_ending(nodes):
    forge(nodes[0], {"height": 9000})
    assert connect(nodes).feed(5).caught_up
    forge(nodes[0], {"height": 100})
    assert not connect(nodes).feed(5, until=100).caught_up


@pytest.mark.parametrize("nodes", [4], indirect=True)
@pytest.mark.parametrize("liar", range(2))
def test_one_liar_sets_no_nonce_tag_and_no_life(nodes, liar):
    forge(nodes[liar], {"void": {"nonce_tag": "ffffffff"}, "block_time_ms": 1})
    signed = connect(nodes).sign(KEY, "{}", life=1)
    assert signed.expires == 300 and not signed.nonce.endswith("ffffffff")


@pytest.mark.parametrize("nodes", [3], indirect=True)
@pytest.mark.parametrize("liar", range(3))
@pytest.mark.parametrize(
    "lie", [sealed(9000), sealed(5), sealed(200)[:-2], sealed(200).rsplit("-", 1)[0], None]
)
def test_one_liar_in_any_position_changes_no_checkpoint(nodes, liar, lie):
    for node in nodes:
        node.checkpoint = sealed(200)
    nodes[liar].checkpoint = lie
    for learn in (lambda it: it.account("ann"), lambda it: it.settle(payment()), lambda it: it.feed(5)):
        learn(client := connect(nodes, seen=sealed(100)))
        assert client.seen == sealed(200)


def test_a_checkpoint_covers_an_outcome_that_nodes_gave_at_different_heights(nodes):
    nodes[0].checkpoint, nodes[1].checkpoint = sealed(200, b"one"), sealed(201, b"other")
    truth = nodes[0].answer

    def catches_up(path, *rest):
        if path == "/v1/status" and nodes[0].asked("GET /v1/transactions/"):
            nodes[0].checkpoint = sealed(201, b"one")
        return truth(path, *rest)

    nodes[0].answer = catches_up
    client = connect(nodes)
    assert client.settle(payment()) == Succeeded(200)
    assert client.seen in (nodes[0].checkpoint, nodes[1].checkpoint) and client.seen.startswith("201-")


def test_a_node_that_never_ends_its_answer_holds_up_no_read(nodes):
    def drip(listener):
        with suppress(OSError), listener.accept()[0] as connection:
            connection.sendall(b"HTTP/1.1 200 OK\r\nEndless: ")
            while not nodes[0].closed.is_set():
                connection.sendall(b"x")
                time.sleep(0.05)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=drip, args=[listener], daemon=True).start()
        urls = [f"http://127.0.0.1:{listener.getsockname()[1]}", *(node.url for node in nodes)]
        assert Client(urls, CHAIN_ID, patience=1, timeout=HANG_SECONDS).account("ann").value


@pytest.mark.parametrize("nodes", [3], indirect=True)
def test_a_silent_node_is_asked_last_from_then_on(nodes):
    nodes[0].faults[QUERY] = SILENT
    client = connect(nodes, patience=1)
    assert client.account("ann").value and client.account("ann").value
    assert len(nodes[0].asked(QUERY)) == 1


def test_answers_that_outlast_the_patience_count_if_they_keep_arriving(nodes, monkeypatch):
    def slowly(http, url, *rest):
        reply = exchange(http, url, *rest)
        time.sleep(1.5 if "/v1/query" in url else 0)
        return reply

    monkeypatch.setattr("stepwise_client.nodes.exchange", slowly)
    assert connect(nodes, patience=1, timeout=HANG_SECONDS).account("ann").value
