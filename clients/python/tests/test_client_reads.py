"""Reads and the feed, against mock nodes that lag, lie and lose answers."""

import json
from contextlib import suppress
from decimal import Decimal

import pytest
from harness import HANG_SECONDS, eventually
from mock_chain import LOST, problem
from mock_client import KEY, QUERY, connect, mock_nodes, payment
from stepwise_client import (
    Client,
    Hold,
    Pruned,
    Refused,
    Succeeded,
    Unavailable,
    Unknown,
    calls,
)

pytestmark = pytest.mark.offline

nodes = pytest.fixture(mock_nodes, name="nodes")


def test_amounts_are_exact(nodes):
    assert json.loads(calls.transfer("a", "b", 2**127 + 1, "USD"))["transfer"]["amount"] == str(2**127 + 1)
    assert connect(nodes).account("ann").value.balance == 2**64 + 1
    row = {"account": "ann", "hold": "8", "amount": "0", "memo": "", "currency": "USD", "units": "2000"}
    assert Hold.parse(row) == Hold("ann", 8, 2000, "USD", "")
    for amount in (1.0, True, "1", Decimal(1), -1):
        with pytest.raises((TypeError, ValueError)):
            calls.transfer("a", "b", amount)


@pytest.mark.parametrize("name", ["busy", "converting"])
def test_retry_after_is_obeyed(nodes, name):
    nodes[0].faults[QUERY] = [problem(503, name, 2)]
    assert connect(nodes[:1]).account("ann").value
    (first, _), (second, _) = nodes[0].asked(QUERY)
    assert second - first >= 2


def test_one_parked_account_holds_up_no_other(nodes):
    nodes[0].faults[QUERY] = [problem(503, "parked", 3600)]
    client = connect(nodes[:1], timeout=2)
    with pytest.raises(Unavailable, match="parked"):
        client.account("parked")
    assert client.account("ann").value


@pytest.mark.parametrize(
    "fault", [problem(503, "converting", 1), problem(404, "not-found"), (200, {"height": 200}, {}), LOST]
)
def test_only_a_null_result_is_absent(nodes, fault):
    nodes[0].row = None
    assert connect(nodes[:1]).account("ann").value is None
    nodes[0].faults[QUERY] = fault
    with pytest.raises(Unavailable):
        connect(nodes[:1], timeout=0.3).account("ann")


def test_a_bad_query_is_not_retried(nodes):
    nodes[0].faults[QUERY] = problem(400, "bad-query")
    with pytest.raises(Refused, match="bad-query"):
        connect(nodes, agreeing=1).query({"nonsense": {}})


@pytest.mark.parametrize(
    "learn",
    [Client.status, lambda c: c.account("ann"), lambda c: c.feed(1), lambda c: c.settle(payment())],
    ids=["status", "read", "feed", "payment"],
)
def test_reads_never_go_back(nodes, learn):
    client = connect(nodes, timeout=1)
    learn(client)
    nodes[0].height = nodes[1].height = 199
    for read in (client.status, lambda: client.account("ann")):
        with pytest.raises(Unavailable):
            read()


def test_a_client_reads_its_own_writes(nodes):
    sent = payment()
    nodes[0].ran[sent.id] = nodes[1].height = 201
    client = connect(nodes, witnesses=1)
    assert client.settle(sent) == Succeeded(201)
    assert client.account("ann").height == 201


def test_a_node_of_another_chain_is_never_used(nodes):
    nodes[0].chain_id, nodes[0].height = "33" * 32, 9000
    client = connect(nodes, witnesses=1)
    assert client.account("ann").height == client.height == 200
    assert not nodes[0].asked(QUERY)


@pytest.mark.parametrize("drops_headers", [False, True])
@pytest.mark.parametrize("ask", [Client.status, lambda c: c.account("ann"), lambda c: c.feed(1)])
def test_a_url_that_comes_to_serve_another_chain_is_left(nodes, drops_headers, ask):
    client = connect(nodes[:1], timeout=2)
    client.account("ann")
    nodes[0].chain_id, nodes[0].height, nodes[0].drops_headers = "33" * 32, 9000, drops_headers
    with pytest.raises(Unavailable):
        ask(client)
    assert isinstance(client.settle(payment(), timeout=1), Unknown)
    assert client.height == 200


@pytest.mark.parametrize("drops_headers", [False, True])
@pytest.mark.parametrize("refusal", [problem(400, "malformed"), problem(410, "pruned")])
def test_another_chains_refusal_does_not_count(nodes, drops_headers, refusal):
    client = connect(nodes[:1], timeout=2)
    client.account("ann")
    nodes[0].chain_id, nodes[0].drops_headers = "33" * 32, drops_headers
    nodes[0].faults["GET /v1/feed"] = refusal
    with pytest.raises(Unavailable):
        client.feed(5)


@pytest.mark.parametrize("text", ['{"open": 1,}', "[" * 100_000, "9" * 5000], ids=["comma", "deep", "long"])
def test_the_feed_passes_a_call_that_does_not_parse(nodes, text):
    call = {"height": 5, "index": 0, "time_ms": 1, "id": "44" * 32, "signer": None, "call": text}
    page = {"calls": [call | {"status": "failed", "error": "no"}], "next": "6.0"}
    for node in nodes:
        node.faults["GET /v1/feed"] = (200, page | {"complete_height": 5, "height": 200}, {})
    (given,) = connect(nodes).feed(5).calls
    assert (given.call, given.text, given.succeeded) == (None, text, False)


def test_the_feed_skips_nothing(nodes):
    nodes[0].first_block, nodes[1].first_block = 100, 50
    assert connect(nodes, trust_either=True).feed(50).caught_up
    with pytest.raises(Pruned):
        connect(nodes, trust_either=True).feed(49)


def test_a_lagging_node_does_not_end_the_feed(nodes):
    assert not connect(nodes, min_height=210).feed("205.0").caught_up


def test_a_client_reads_on_after_the_feed_names_a_loss(nodes):
    client = connect(nodes, min_height=900)
    detail = "a recovery gave up the blocks after 150, so undo those and read on from 151"
    for node in nodes:
        node.faults["GET /v1/feed"] = [(400, {"type": "urn:stepwise:malformed", "detail": detail}, {})]
    with pytest.raises(Refused):
        client.feed("901.0")
    # It may have seen its own payment in any block that the nodes have made since.
    assert client.height == 200
    for node in nodes:
        node.faults.clear()
    assert client.feed(151).caught_up and client.account("ann").height == 200


def learn_of_a_loss(client, nodes):
    problem = {"type": "urn:stepwise:malformed", "detail": "a recovery gave up the blocks after 150"}
    for node in nodes:
        node.faults["GET /v1/feed"] = (400, problem, {})
    with pytest.raises(Refused):
        client.feed("901.0")


@pytest.mark.parametrize("nodes", [4], indirect=True)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the highest height that any node claims stays")
def test_known_issue_one_liar_keeps_no_client_at_a_lost_height(nodes):
    client = connect(nodes, min_height=900)
    nodes[0].height = 900
    learn_of_a_loss(client, nodes)
    assert client.height == 200


@pytest.mark.parametrize("lost_height", [0, 900])
def test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down(
    nodes, lost_height
):
    client = connect(nodes, min_height=lost_height, timeout=3, witnesses=1)
    nodes[1].height = 190
    assert client.settle(payment()) == Succeeded(200)
    nodes[0].faults[""] = LOST
    learn_of_a_loss(client, nodes)
    with pytest.raises(Unavailable):
        client.account("ann")
    nodes[0].faults.clear()

    def height_of_a_read():
        with suppress(Unavailable):
            return client.account("ann").height

    assert eventually("a read", height_of_a_read) == 200


def test_a_loss_does_not_hide_a_payment_that_another_thread_settles_meanwhile(nodes):
    client, answer = connect(nodes[:1], min_height=900), nodes[0].answer
    client.sign(KEY, "{}")

    def pays_before_the_status_arrives(*request):
        old, nodes[0].answer = answer(*request), answer
        nodes[0].height = 201
        client.settle(payment())
        return old

    nodes[0].answer = pays_before_the_status_arrives
    learn_of_a_loss(client, nodes)
    assert client.height == 201


@pytest.mark.parametrize("nodes", [2, 3], indirect=True)
@pytest.mark.parametrize("trust_either", [False, True])
def test_one_node_cannot_fake_the_feed(nodes, trust_either):
    call = {
        "height": 5,
        "index": 0,
        "time_ms": 1,
        "id": "44" * 32,
        "signer": None,
        "call": "{}",
        "error": None,
    }
    page = {"calls": [call | {"status": "succeeded"}], "next": "201.0", "complete_height": 200, "height": 200}
    nodes[0].faults["GET /v1/feed"] = (200, page, {})
    if len(nodes) == 3:
        assert connect(nodes, trust_either=trust_either).feed(5).calls == []
    else:
        with pytest.raises(Unavailable):
            connect(nodes, trust_either=trust_either, timeout=1).feed(5)


def test_every_node_is_shown_the_latest_block_that_any_gave(nodes):
    nodes[0].checkpoint = checkpoint = f"200-{'ab' * 32}-0123"
    client = connect(nodes, witnesses=1)
    client.account("ann")
    nodes[0].faults[""] = LOST
    for reader in (client, connect(nodes[1:], seen=client.seen)):
        reader.account("ann")
        assert nodes[1].shown[-1] == checkpoint
    with pytest.raises(ValueError, match="checkpoint"):
        connect(nodes, seen="200-ab")


def test_holds_are_paged_to_the_end(nodes):
    def page(ids, after):
        holds = [{"account": "ann", "hold": str(id), "amount": "1", "memo": ""} for id in ids]
        return 200, {"height": 200, "result": {"holds": holds, "next": after}}, {}

    nodes[0].faults[QUERY] = [page([0], "0"), LOST]
    nodes[1].faults[QUERY] = [page([7, 9], None)]
    assert [hold.hold for hold in connect(nodes, witnesses=1).holds("ann")] == [0, 7, 9]
    assert json.loads(nodes[1].asked(QUERY)[0][1])["holds"]["after"] == "0"
    nodes[0].row = None
    with pytest.raises(KeyError):
        list(connect(nodes, witnesses=1).holds("nobody"))


def test_statements_are_no_older_than_the_clients_height(nodes):
    statements = connect(nodes, min_height=201, timeout=HANG_SECONDS, witnesses=1).statements
    nodes[1].height = 201
    assert statements.balance("ann").height == 201
    with pytest.raises(Unavailable):
        connect(nodes[:1], min_height=201, timeout=0.5).statements.payment("ab" * 32)


def test_one_410_does_not_rule_out_a_balancer(nodes):
    nodes[0].faults = {path: [problem(410, "pruned")] * 3 for path in ("GET /v1/feed", "GET /v1/balance")}
    client = connect(nodes[:1])
    assert client.feed(5).caught_up and client.statements.balance("ann").height == 200


def test_one_of_two_cannot_fake_a_page_that_the_other_cannot_give(nodes):
    nodes[1].first_block = 100
    with pytest.raises(Pruned, match="trust_either"):
        connect(nodes).feed(5)
    nodes[1].faults[""] = LOST
    with pytest.raises(Unavailable, match="trust_either"):
        connect(nodes, timeout=3).feed(5)


def test_pages_of_different_lengths_give_what_they_share(nodes):
    nodes[0].height = 17
    assert connect(nodes).feed(5).next == "18.0"


def test_one_nodes_list_of_withdrawn_certificates_does_not_end_a_read(nodes):
    nodes[0].faults = {path: problem(403, "forbidden") for path in (QUERY, "GET /v1/feed")}
    assert connect(nodes, witnesses=1).account("ann").value
    with pytest.raises(Unavailable):
        connect(nodes, timeout=1).feed(5)
    nodes[1].faults = nodes[0].faults
    with pytest.raises(Refused):
        connect(nodes).account("ann")


def test_a_search_that_a_certificate_narrows_denies_only_that_members_payments(nodes):
    page = {"from": 1, "to": 200, "calls": [], "next": None, "member": KEY.member}
    nodes[0].faults["GET /v1/payments"] = (200, page, {})
    statements = connect(nodes[:1]).statements
    for options in ({}, {"signer": "22" * 32}):
        with pytest.raises(Refused, match="signer"):
            statements.payment("ab" * 32, **options)
    assert statements.payment("ab" * 32, signer=KEY.member) is None


@pytest.mark.parametrize("nodes", [2, 4], indirect=True)
@pytest.mark.parametrize("height", [5, 200])
def test_a_checkpoint_goes_back_only_when_the_deciding_nodes_say_so(nodes, height):
    seen, lower = f"200-{'ab' * 32}-0123", f"{height}-{'cd' * 32}-0123"
    client, nodes[0].checkpoint = connect(nodes, seen=seen), lower
    assert client.account("ann").value
    assert len(nodes) == 2 or isinstance(client.settle(payment()), Succeeded)
    assert client.seen == seen
    client, nodes[1].checkpoint = connect(nodes, seen=seen), lower
    assert client.account("ann").value and client.seen == lower


@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_one_liar_cannot_replace_the_checkpoint(nodes):
    client = connect(nodes, seen=f"200-{'ab' * 32}-0123")
    nodes[0].checkpoint = forged = f"9000-{'cd' * 32}-0123"
    client.settle(payment())
    assert client.seen != forged


@pytest.mark.xfail(strict=True, raises=Pruned, reason="a page has no proof, so it takes both nodes")
def test_known_issue_the_feed_passes_a_gap_on_one_of_two_nodes(nodes):
    nodes[0].first_block = 100
    assert connect(nodes).feed(5).caught_up
