"""Payments, against the documented vectors and mock nodes that lose and garble answers."""

import re
from dataclasses import replace

import pytest
from harness import HANG_SECONDS, ROOT
from mock_chain import CHAIN_ID, LOST, SILENT, problem
from mock_client import CHECK, KEY, SEND, connect, mock_nodes, payment
from stepwise_client import (
    Expired,
    Key,
    Rejected,
    Succeeded,
    Transaction,
    Unknown,
    calls,
)

pytestmark = pytest.mark.offline

nodes = pytest.fixture(mock_nodes, name="nodes")


def test_another_payments_outcome_is_not_taken(nodes):
    failed = {"id": payment().id, "status": "failed", "height": 200, "error": "insufficient funds"}
    nodes[0].faults["GET /v1/transactions/"] = (200, failed, {})
    assert connect(nodes, trust_either=True).settle(payment()) == Succeeded(200)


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
    assert not any(node.asked("GET /v1/blocks") for node in nodes)


def test_an_old_homes_block_does_not_show_that_a_payment_never_ran(nodes):
    sent, node = payment(expires=150), nodes[0]
    node.ran[sent.id], node.forgetful = 120, True
    node.faults["GET /v1/blocks/120/"] = [(200, {"height": 120, "results": [], "stale": True}, {})]
    assert connect([node]).settle(sent) == Succeeded(120)


@pytest.mark.parametrize("lie", ["failed", "expired", "succeeded"])
@pytest.mark.parametrize("expires", [150, 250])
@pytest.mark.parametrize("trust_either", [False, True])
def test_one_liar_of_two_cannot_fake_an_outcome(nodes, lie, expires, trust_either):
    sent = payment(expires)
    nodes[0].ran[sent.id] = 140
    said = {"id": sent.id, "status": lie, "height": 60, "error": "no"}
    nodes[0].faults = {"GET /v1/transactions": (200, said, {}), "GET /v1/blocks": (200, {"results": []}, {})}
    nodes[0].faults["POST /v1/outcome"] = (200, said, {})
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


def test_one_of_two_cannot_fake_a_success_while_the_other_is_down(nodes):
    nodes[0].cut_off, nodes[1].faults[""] = True, LOST
    nodes[0].faults["GET /v1/transactions"] = (200, {"status": "succeeded", "height": 200}, {})
    assert isinstance(connect(nodes).settle(payment(), timeout=HANG_SECONDS), Unknown)


def test_a_chosen_nonce_must_name_the_start_of_a_long_lived_payment():
    start = KEY.sign("{}", CHAIN_ID, 900, starts=5).nonce[:16]
    with pytest.raises(ValueError, match=start):
        KEY.sign("{}", CHAIN_ID, 900, b"invoice 00004711", starts=5)
    assert KEY.sign("{}", CHAIN_ID, 900, bytes.fromhex(start) + b"00004711", starts=5).is_signed
