"""The client against the documented vectors, and against mock nodes that lose and garble answers."""

import json
import multiprocessing
import os
import pickle
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal

import pytest
import urllib3
from harness import HANG_SECONDS, ROOT, eventually
from mock_chain import CHAIN_ID, LOST, SILENT, MockNode, problem
from stepwise_client import (
    Client,
    Expired,
    Hold,
    Key,
    Pruned,
    Refused,
    Rejected,
    Succeeded,
    Transaction,
    Unavailable,
    Unknown,
    calls,
)

KEY = Key(bytes(range(32)))
CHECK, SEND, QUERY = "POST /v1/check", "POST /v1/transactions", "POST /v1/query"


@pytest.fixture
def nodes(request):
    ran = {}
    nodes = [MockNode(ran) for _ in range(getattr(request, "param", 2))]
    yield nodes
    for node in nodes:
        node.close()


def connect(nodes, **options):
    return Client([node.url for node in nodes], CHAIN_ID, **options)


def payment(expires=250):
    return KEY.sign(calls.transfer("ann", "bob", 5), CHAIN_ID, expires)


def test_a_forked_process_shares_no_connection_with_its_parent(nodes):
    node = nodes[0]
    node.keeps_alive = True
    client = connect([node], patience=HANG_SECONDS)
    client.account("ann")
    child = multiprocessing.get_context("fork").Process(target=client.account, args=["ann"])
    child.start()
    child.join(HANG_SECONDS)
    client.account("ann")
    assert (child.exitcode, node.connections) == (0, 2)


def test_a_forked_process_waits_for_no_lock_that_a_thread_of_its_parent_held(nodes):
    http = urllib3.PoolManager()
    client = connect(nodes, http=http)
    client.account("ann")
    with ThreadPoolExecutor(1) as thread:
        for lock in (http.pools.lock, client._nodes._lock):
            thread.submit(lock.acquire).result()
        child = multiprocessing.get_context("fork").Process(target=client.account, args=["ann"], daemon=True)
        child.start()
        child.join(HANG_SECONDS)
    assert child.exitcode == 0


def test_a_read_is_no_older_than_a_payment_that_a_forked_process_settled(nodes):
    client = connect(nodes)
    child = multiprocessing.get_context("fork").Process(target=client.settle, args=[payment()])
    child.start()
    child.join(HANG_SECONDS)
    assert (child.exitcode, client.height) == (0, 200)


def test_another_payments_outcome_is_not_taken(nodes):
    failed = {"id": payment().id, "status": "failed", "height": 200, "error": "insufficient funds"}
    nodes[0].faults["GET /v1/transactions/"] = (200, failed, {})
    assert connect(nodes, trust_either=True).settle(payment()) == Succeeded(200)


def test_a_refusal_can_be_passed_between_processes():
    refusal = pickle.loads(pickle.dumps(Refused("kind", "why")))
    assert (refusal.type, refusal.detail, str(refusal)) == ("kind", "why", "kind: why")


def test_signatures_match_the_documented_vectors():
    text = (ROOT / "docs/integrate/api.md").read_text().split("### Test vectors")[1].split("```")[1]
    given = dict(re.findall(r"^(\w+) +(.*)$", text, re.MULTILINE))
    vectors = re.findall(r"call +(.*)\nid +(.*)\nsignature +(.*)", text)
    assert len(vectors) >= 2
    key = Key(bytes.fromhex(given["seed"]))
    for call, id, signature in vectors:
        signed = key.sign(call, given["chain_id"], int(given["expires"]), bytes.fromhex(given["nonce"]))
        assert (signed.signer, signed.id, signed.signature) == (given["signer"], id, signature)


def test_equal_payments_are_distinct_and_survive_storage():
    first, second = payment(), payment()
    assert first.id != second.id
    assert Transaction.from_json(first.to_json(), CHAIN_ID) == first
    with pytest.raises(ValueError, match="another chain"):
        Transaction.from_json(first.to_json(), "33" * 32)


def test_amounts_are_exact(nodes):
    assert json.loads(calls.transfer("a", "b", 2**127 + 1, "USD"))["transfer"]["amount"] == str(2**127 + 1)
    assert connect(nodes).account("ann").value.balance == 2**64 + 1
    row = {"account": "ann", "hold": "8", "amount": "0", "memo": "", "currency": "USD", "units": "2000"}
    assert Hold.parse(row) == Hold("ann", 8, 2000, "USD", "")
    for amount in (1.0, True, "1", Decimal(1), -1):
        with pytest.raises((TypeError, ValueError)):
            calls.transfer("a", "b", amount)


@pytest.mark.parametrize(
    "fault",
    [
        LOST,
        SILENT,
        (502, b"<html>Bad Gateway</html>", {}),
        (403, b"<html>Forbidden</html>", {}),
        (202, b'{"id', {"Content-Length": "70"}),
        problem(429, "pool-full", 1),
        problem(408, "slow-request"),
    ],
    ids=["lost", "silent", "gateway", "proxy", "cut", "full", "slow"],
)
def test_the_same_bytes_go_to_the_next_node(nodes, fault):
    nodes[0].faults[SEND] = fault
    sent = payment()
    assert connect(nodes, patience=1).settle(sent, never_sent=True) == Succeeded(200)
    assert {body for node in nodes for _, body in node.asked(SEND)} == {sent.to_json()}
    assert list(nodes[0].ran) == [sent.id]


def test_a_queued_payment_is_watched_before_the_same_bytes_go_elsewhere(nodes):
    nodes[0].faults[SEND] = problem(503, "queued", 5)
    sent = payment()
    assert connect(nodes).settle(sent, timeout=20) == Succeeded(200)
    assert nodes[0].asked(f"GET /v1/transactions/{sent.id}")[0][0] < nodes[1].asked(SEND)[0][0]
    assert [[body for _, body in node.asked(SEND)] for node in nodes] == [[sent.to_json()]] * 2


def test_a_payment_leaves_a_node_that_is_cut_off(nodes):
    nodes[0].cut_off = True
    assert connect(nodes, trust_either=True).settle(payment(), timeout=20) == Succeeded(200)
    assert [len(node.asked(SEND)) for node in nodes] == [1, 1]


def test_no_answer_is_unknown_and_can_be_settled_later(nodes):
    sent = payment()
    for node in nodes:
        node.faults[SEND] = LOST
    assert isinstance(connect(nodes).settle(sent, never_sent=True, timeout=0.5), Unknown)
    for node in nodes:
        node.faults.clear()
    assert connect(nodes).settle(Transaction.from_json(sent.to_json(), CHAIN_ID)) == Succeeded(200)
    assert list(nodes[0].ran) == [sent.id]


def test_a_flaw_is_rejected_before_the_signature_is_sent(nodes):
    nodes[0].faults[CHECK] = problem(403, "not-member")
    client, sent = connect(nodes), payment()
    assert client.settle(sent, never_sent=True) == Rejected("urn:stepwise:not-member", "not-member")
    assert client.settle(replace(sent, expires=251), never_sent=True).type == "urn:stepwise:bad-signature"
    assert client.settle(KEY.sign(" " * (128 * 1024 + 1), CHAIN_ID, 250)).type == "urn:stepwise:too-large"
    assert not any(
        sent.signature in body or "POST /v1/t" in path for node in nodes for _, path, body in node.requests
    )


def test_a_repeat_is_never_rejected(nodes):
    for node in nodes:
        node.faults[CHECK] = problem(403, "not-member")
    assert connect(nodes).settle(payment()) == Succeeded(200)


@pytest.mark.parametrize("name", ["not-member", "bad-call", "expiry-too-far"])
def test_a_refusal_of_the_signed_bytes_settles_nothing(nodes, name):
    for node in nodes:
        node.faults[SEND] = [problem(400, name)]
    assert connect(nodes).settle(payment(), never_sent=True) == Succeeded(200)


@pytest.mark.parametrize("nodes", [4], indirect=True)
@pytest.mark.parametrize("height", [1, 270, 2**64])
def test_one_liar_of_four_does_not_set_the_expiry(nodes, height):
    _, status, _ = nodes[0].answer("/v1/status", {}, "")
    nodes[0].faults["GET /v1/status"] = (200, status | {"height": height}, {})
    client = connect(nodes)
    sent = client.sign(KEY, calls.open_account("ann"))
    assert (sent.expires, client.settle(sent, never_sent=True)) == (250, Succeeded(200))


@pytest.mark.parametrize(("nodes", "liars"), [(3, 1), (6, 2)], indirect=["nodes"])
def test_a_third_of_the_nodes_cannot_fake_an_outcome(nodes, liars):
    for node in nodes[:liars]:
        node.faults["GET /v1/transactions"] = (200, {"status": "failed", "height": 200, "error": "no"}, {})
    assert connect(nodes).settle(payment()) == Succeeded(200)


@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_the_blocks_confirm_an_expiry_that_one_node_knows_of(nodes):
    nodes[0].faults["GET /v1/transactions"] = (200, {"status": "expired"}, {})
    nodes[2].faults[""] = nodes[3].faults[""] = LOST
    assert connect(nodes).settle(payment(expires=150), timeout=HANG_SECONDS) == Expired()


def test_a_refusal_after_a_lost_answer_settles_nothing(nodes):
    nodes[0].faults[SEND] = LOST
    nodes[1].height = 300
    assert connect(nodes).settle(payment(), never_sent=True) == Succeeded(200)


def test_a_refusal_after_an_acceptance_settles_nothing(nodes):
    nodes[0].faults["GET /v1/transactions"] = [(200, {"status": "pending"}, {})]
    nodes[1].height = 300
    assert connect(nodes).settle(payment(), never_sent=True) == Succeeded(200)


@pytest.mark.parametrize(
    ("ran_at", "first_blocks", "outcome"),
    [
        (50, (1, 1), Succeeded(50)),
        (150, (1, 1), Succeeded(150)),
        (60, (100, 1), Succeeded(60)),
        (120, (100, 100), Succeeded(120)),
        (None, (50, 50), Expired()),
        (50, (51, 51), Unknown("it may have run in block 50, which no node has")),
    ],
)
def test_the_blocks_decide_a_forgotten_payment(nodes, ran_at, first_blocks, outcome):
    sent = payment(expires=150)
    nodes[0].ran[sent.id] = ran_at
    for node, first_block in zip(nodes, first_blocks):
        node.forgetful, node.first_block = True, first_block
    assert connect(nodes, trust_either=len(set(first_blocks)) > 1).settle(sent) == outcome


@pytest.mark.parametrize("nodes", [4], indirect=True)
@pytest.mark.parametrize(
    ("path", "lie"),
    [
        (CHECK, problem(403, "not-member")),
        (SEND, problem(403, "not-member")),
        ("GET /v1/transactions", (200, {"status": "expired"}, {})),
        ("GET /v1/transactions", (200, {"status": "failed", "height": 200, "error": "no"}, {})),
        ("GET /v1/transactions", (200, {"status": "succeeded", "height": 9000}, {})),
    ],
    ids=["flawed", "refused", "expired", "failed", "height"],
)
def test_one_liar_of_four_cannot_fake_an_outcome(nodes, path, lie):
    nodes[0].faults[path] = lie
    client = connect(nodes)
    assert client.settle(payment(), never_sent=True) == Succeeded(200)
    assert client.height == 200


@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_one_liar_of_four_cannot_hide_a_payment_in_the_blocks(nodes):
    sent = payment(expires=150)
    nodes[0].ran[sent.id] = 60
    for node in nodes:
        node.forgetful = True
    nodes[0].faults["GET /v1/blocks"] = (200, {"results": []}, {})
    assert connect(nodes).settle(sent) == Succeeded(60)
    for node in nodes:
        node.first_block = 100
    assert isinstance(connect(nodes).settle(sent), Unknown)


@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_a_node_that_is_down_does_not_stop_a_search_at_a_pruned_block(nodes):
    sent = payment(expires=150)
    nodes[0].ran[sent.id] = 120
    for node in nodes:
        node.forgetful, node.first_block = True, 100
    nodes[0].faults["GET"] = LOST
    assert connect(nodes).settle(sent, timeout=HANG_SECONDS // 2) == Succeeded(120)


@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_two_of_four_settle_a_refusal_and_an_expiry(nodes):
    assert connect(nodes).settle(payment(expires=150)) == Expired()
    nodes[0].faults[CHECK] = nodes[1].faults[CHECK] = problem(403, "not-member")
    assert isinstance(connect(nodes).settle(payment(), never_sent=True), Rejected)


def test_a_payment_that_may_still_run_is_not_expired(nodes):
    for node in nodes:
        node.cut_off = True
    assert isinstance(connect(nodes).settle(payment(expires=201), timeout=2), Unknown)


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
        connect(nodes).query({"nonsense": {}})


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
    client = connect(nodes)
    assert client.settle(sent) == Succeeded(201)
    assert client.account("ann").height == 201


def test_a_node_of_another_chain_is_never_used(nodes):
    nodes[0].chain_id, nodes[0].height = "33" * 32, 9000
    client = connect(nodes)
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


def test_an_old_homes_block_does_not_show_that_a_payment_never_ran(nodes):
    sent, node = payment(expires=150), nodes[0]
    node.ran[sent.id], node.forgetful = 120, True
    node.faults["GET /v1/blocks/120/"] = [(200, {"height": 120, "results": [], "stale": True}, {})]
    assert connect([node]).settle(sent) == Succeeded(120)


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


@pytest.mark.parametrize("lost_height", [0, 900])
def test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down(
    nodes, lost_height
):
    client = connect(nodes, min_height=lost_height, timeout=3)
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


@pytest.mark.parametrize("lie", ["failed", "expired", "succeeded"])
@pytest.mark.parametrize("expires", [150, 250])
@pytest.mark.parametrize("trust_either", [False, True])
def test_one_liar_of_two_cannot_fake_an_outcome(nodes, lie, expires, trust_either):
    sent = payment(expires)
    nodes[0].ran[sent.id] = 140
    said = {"id": sent.id, "status": lie, "height": 60, "error": "no"}
    nodes[0].faults = {"GET /v1/transactions": (200, said, {}), "GET /v1/blocks": (200, {"results": []}, {})}
    assert isinstance(connect(nodes, trust_either=trust_either).settle(sent, timeout=1), Unknown)


@pytest.mark.parametrize("trust_either", [False, True])
def test_one_of_two_cannot_fake_a_success_while_the_other_sees_blocks(nodes, trust_either):
    nodes[0].faults["GET /v1/transactions"] = (200, {"status": "succeeded", "height": 9000}, {})
    nodes[0].cut_off = nodes[1].cut_off = nodes[1].advances = True
    assert isinstance(connect(nodes, trust_either=trust_either).settle(payment(10**6), timeout=1), Unknown)


@pytest.mark.parametrize(("said", "outcome"), [("succeeded", Succeeded), ("failed", Unknown)])
def test_only_a_success_counts_while_one_of_two_is_down(nodes, said, outcome):
    nodes[0].faults["GET /v1/transactions"] = (200, {"status": said, "height": 200, "error": "no"}, {})
    nodes[1].faults[""] = LOST
    seconds = HANG_SECONDS if outcome is Succeeded else 1
    assert isinstance(connect(nodes, trust_either=True).settle(payment(), timeout=seconds), outcome)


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
    client = connect(nodes)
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
    assert [hold.hold for hold in connect(nodes).holds("ann")] == [0, 7, 9]
    assert json.loads(nodes[1].asked(QUERY)[0][1])["holds"]["after"] == "0"
    nodes[0].row = None
    with pytest.raises(KeyError):
        list(connect(nodes).holds("nobody"))


def test_statements_are_no_older_than_the_clients_height(nodes):
    statements = connect(nodes, min_height=201, timeout=HANG_SECONDS).statements
    nodes[1].height = 201
    assert statements.balance("ann").height == 201
    with pytest.raises(Unavailable):
        connect(nodes[:1], min_height=201, timeout=0.5).statements.payment("ab" * 32)


@pytest.mark.parametrize(("member", "outcome"), [("22" * 32, Unknown), (KEY.member, Expired)])
def test_only_blocks_that_would_show_a_payment_prove_its_expiry(nodes, member, outcome):
    nodes[0].faults["GET /v1/blocks"] = (200, {"results": [], "member": member}, {})
    assert isinstance(connect(nodes[:1]).settle(payment(expires=150)), outcome)


def test_a_long_lived_payment_is_not_signed_again_without_its_start():
    first = KEY.sign("{}", CHAIN_ID, 900, nonce_tag=b"tag!", starts=5)
    nonce = bytes.fromhex(first.nonce)
    assert nonce.endswith(b"tag!") and KEY.sign("{}", CHAIN_ID, 900, nonce, starts=5) == first
    for starts in (None, 6):
        with pytest.raises(ValueError, match="twice"):
            KEY.sign("{}", CHAIN_ID, 900, nonce, starts=starts)


def test_one_410_does_not_rule_out_a_balancer(nodes):
    nodes[0].faults = {path: [problem(410, "pruned")] * 3 for path in ("GET /v1/feed", "GET /v1/balance")}
    client = connect(nodes[:1])
    assert client.feed(5).caught_up and client.statements.balance("ann").height == 200


def test_one_of_two_cannot_fake_a_success_while_the_other_is_down(nodes):
    nodes[0].cut_off, nodes[1].faults[""] = True, LOST
    nodes[0].faults["GET /v1/transactions"] = (200, {"status": "succeeded", "height": 200}, {})
    assert isinstance(connect(nodes).settle(payment(), timeout=HANG_SECONDS), Unknown)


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
    assert connect(nodes).account("ann").value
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


def test_a_chosen_nonce_must_name_the_start_of_a_long_lived_payment():
    start = KEY.sign("{}", CHAIN_ID, 900, starts=5).nonce[:16]
    with pytest.raises(ValueError, match=start):
        KEY.sign("{}", CHAIN_ID, 900, b"invoice 00004711", starts=5)
    assert KEY.sign("{}", CHAIN_ID, 900, bytes.fromhex(start) + b"00004711", starts=5).is_signed


def test_forked_processes_write_to_slots_of_their_own_whatever_their_ids(nodes, monkeypatch):
    client, parent = connect(nodes, min_height=7), os.getpid()
    monkeypatch.setattr(os, "getpid", lambda: parent + 2**16)
    child = multiprocessing.get_context("fork").Process(target=client._nodes.saw, args=[9])
    child.start()
    child.join(HANG_SECONDS)
    assert set(client._nodes._seen._slots) == {0, 7, 9}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a nonce looks like any other")
def test_known_issue_a_long_lived_payment_of_0_7_0_is_not_signed_again_without_its_start():
    first = KEY.resign(Transaction(CHAIN_ID, KEY.member, 900, "22" * 16, "{}", "", starts=5))
    with suppress(ValueError):
        assert KEY.sign("{}", CHAIN_ID, 900, bytes.fromhex(first.nonce)).id == first.id


@pytest.mark.parametrize("nodes", [2, 4], indirect=True)
@pytest.mark.parametrize("height", [5, 200])
def test_a_checkpoint_goes_back_only_when_the_deciding_nodes_say_so(nodes, height):
    seen, lower = f"200-{'ab' * 32}-0123", f"{height}-{'cd' * 32}-0123"
    client, nodes[0].checkpoint, nodes[0].row = connect(nodes, seen=seen), lower, None
    assert client.account("ann").value
    assert len(nodes) == 2 or isinstance(client.settle(payment()), Succeeded)
    assert client.seen == seen
    client, nodes[1].checkpoint = connect(nodes, seen=seen), lower
    assert client.account("ann").value and client.seen == lower


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K45: the client checks no seal")
@pytest.mark.parametrize("nodes", [4], indirect=True)
def test_known_issue_one_liar_cannot_replace_the_checkpoint(nodes):
    client = connect(nodes, seen=f"200-{'ab' * 32}-0123")
    nodes[0].checkpoint = forged = f"9000-{'cd' * 32}-0123"
    client.settle(payment())
    assert client.seen != forged


@pytest.mark.xfail(strict=True, raises=Pruned, reason="a page has no proof, so it takes both nodes")
def test_known_issue_the_feed_passes_a_gap_on_one_of_two_nodes(nodes):
    nodes[0].first_block = 100
    assert connect(nodes).feed(5).caught_up
