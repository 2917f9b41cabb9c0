"""A bank that signs afresh whenever a client allows it pays exactly once, whatever its nodes do."""

import hashlib
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3
from harness import HANG_SECONDS, PROGRAM, attempt, eventually
from mock_chain import CHAIN_ID, LOST, MockNode, problem
from scripted_nodes import scripted
from stepwise_client import Client, Key, Succeeded, Unavailable, Unknown, calls
from stepwise_client.signing import NONCE_MARK
from unruly_chain import OTHER_CHAIN, Chain

SEED = bytes(range(32))
CALL = calls.transfer("ann", "bob", 5)
CHECK, SEND, ASK = "POST /v1/check", "POST /v1/transactions", "GET /v1/transactions"
SEEDS = range(int(os.environ.get("BANK_SEEDS", "60")))
UNRULY_TRIES, CALM_TRIES = 3, 12
UNRULY_SECONDS = 2


@pytest.fixture(scope="module")
def key(tmp_path_factory, shared_devnet):
    """A key file. The program wants a whole status, so the mock nodes copy a real one."""
    MockNode.whole_status = shared_devnet.run("status")
    path = tmp_path_factory.mktemp("bank") / "0.key"
    path.write_text(SEED.hex())
    path.chmod(0o600)
    return path


@pytest.fixture
def nodes(request, key):
    ran = {}
    nodes = [MockNode(ran) for _ in range(getattr(request, "param", 1))]
    yield nodes
    for node in nodes:
        node.close()


@pytest.fixture(params=["false", "true"])
def either_trust(request, monkeypatch):
    monkeypatch.setenv("STEPWISE_TRUST_EITHER", request.param)


def named(nodes):
    return "--node=" + ",".join(node.url for node in nodes)


def send(nodes, key, *options):
    return attempt("tx", "send", CALL, "--key", key, named(nodes), *options)


def own_nonce(expires, nonce):
    return [f"--expires={expires}", "--nonce", nonce, "--chain-id", CHAIN_ID]


def repeat_of(ended):
    """The options that a run printed for its repeat, if it came as far as sending."""
    printed = re.search(r"\((--expires \d+ --nonce [^)]+)\)", ended.stderr)
    return printed[1].split() if printed else []


class CommandBank:
    def __init__(self, nodes, key):
        self.nodes, self.key, self.repeat = nodes, key, []

    def pays(self, seconds):
        ended = send(self.nodes, self.key, f"--timeout={seconds}s", *self.repeat)
        assert ended.returncode in (0, 1, 3, 4), ended.stderr
        self.repeat = self.repeat or repeat_of(ended) if ended.returncode == 4 else []
        return ended.returncode == 0


class PythonBank:
    def __init__(self, nodes, _):
        self.urls, self.stored = [node.url for node in nodes], None

    def pays(self, seconds):
        client, is_new = Client(self.urls, CHAIN_ID, timeout=seconds), not self.stored
        try:
            self.stored = self.stored or client.sign(Key(SEED), CALL)
        except Unavailable:
            return False
        outcome = client.settle(self.stored, never_sent=is_new, timeout=seconds)
        self.stored = self.stored if isinstance(outcome, Unknown) else None
        return isinstance(outcome, Succeeded)


@pytest.mark.parametrize("kind", [CommandBank, PythonBank])
def test_a_bank_pays_once_and_learns_of_it(key, kind):
    def trouble(seed):
        chain = Chain(seed)
        bank = kind(chain.nodes, key)
        try:
            for tries in range(UNRULY_TRIES + CALM_TRIES):
                is_calm = tries >= UNRULY_TRIES
                chain.stir(is_calm)
                # The command is told no chain id, so for a new payment it has only the nodes' word.
                if kind is CommandBank and not bank.repeat:
                    for node in chain.nodes:
                        if node.chain_id == OTHER_CHAIN:
                            node.mood, node.chain_id = "well", CHAIN_ID
                if bank.pays(HANG_SECONDS // 2 if is_calm else UNRULY_SECONDS):
                    break
                if is_calm and (getattr(bank, "repeat", None) or getattr(bank, "stored", None)):
                    return "unknown, though enough nodes are well"
                chain.advance(chain.random.choice([0, 5, 60]) if not is_calm else 5)
            else:
                return "never paid"
            chain.advance(200)
            return chain.payments != 1 and f"paid {chain.payments} times"
        finally:
            for node in chain.nodes:
                node.close()

    with ThreadPoolExecutor(8) as threads:
        troubles = dict(zip(SEEDS, threads.map(trouble, SEEDS)))
    assert {seed: what for seed, what in troubles.items() if what} == {}


@pytest.mark.parametrize("options", [[], ["--json"], ["--no-wait"]])
def test_a_failure_to_print_changes_no_exit_code(nodes, key, options):
    with open("/dev/full", "w") as full:

        def code(*arguments, stderr=full):
            command = [PROGRAM, "tx", *arguments, named(nodes)]
            return subprocess.run(
                command, stdout=full, stderr=stderr, timeout=HANG_SECONDS, check=False
            ).returncode

        assert code("send", CALL, "--key", key, *options, stderr=subprocess.PIPE) == 0
        (paid,) = nodes[0].ran
        assert (code("status", paid), code("status", "00" * 32)) == (0, 4)
        assert code("send", CALL, "--key", key, *own_nonce(250, "00" * 16), *options) == 0
        assert len(nodes[0].ran) == 2


def test_a_payment_whose_nonce_cannot_be_printed_is_not_sent(nodes, key):
    with open("/dev/full", "w") as full:
        command = [PROGRAM, "tx", "send", CALL, "--key", key, named(nodes)]
        ended = subprocess.run(command, stderr=full, timeout=HANG_SECONDS, check=False)
    assert (ended.returncode, nodes[0].asked(SEND)) == (1, [])


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_an_unknown_outcome_shows_its_nonce_though_stderr_is_closed(nodes, key, options):
    nodes[0].faults[ASK] = LOST
    command = [PROGRAM, "tx", "send", CALL, "--key", key, named(nodes), "--timeout=1s", *options]
    closed = ["sh", "-c", 'exec "$@" 2>&-', "sh", *command]
    ended = subprocess.run(closed, capture_output=True, text=True, timeout=HANG_SECONDS, check=False)
    assert ended.returncode == 4
    nodes[0].faults = {}
    repeat = re.findall(r"(--expires|--nonce) (\w+)", ended.stdout)
    assert (send(nodes, key, *map("=".join, repeat)).returncode, len(nodes[0].ran)) == (0, 1)


def test_a_flaw_is_refused_before_the_signature_is_sent(nodes, key):
    nodes[0].faults[CHECK] = problem(400, "bad-call")
    assert (send(nodes, key).returncode, nodes[0].asked(SEND)) == (1, [])


@pytest.mark.parametrize("nodes", [2], indirect=True)
def test_a_node_that_is_syncing_does_not_keep_a_flaw_from_being_refused(nodes, key):
    nodes[0].faults[""], nodes[1].faults[CHECK] = problem(503, "syncing", 1), problem(400, "bad-call")
    ended = send(nodes, key, "--json")
    assert (ended.returncode, json.loads(ended.stdout)["type"]) == (1, "urn:stepwise:bad-call")
    assert not any(node.asked(SEND) for node in nodes)


@pytest.mark.parametrize(
    "lost",
    [
        LOST,
        (504, b"", {}),
        (500, b"<html>", {}),
        (500, {"type": "about:blank", "title": "", "status": 500, "detail": ""}, {}),
    ],
)
@pytest.mark.parametrize("options", [[], ["--no-wait"]])
def test_a_refusal_after_a_lost_answer_does_not_hide_that_it_ran(nodes, key, lost, options):
    signed = Key(SEED).sign(CALL, CHAIN_ID, 250)
    nodes[0].ran[signed.id] = 200
    nodes[0].faults = {SEND: [lost] + [problem(403, "not-member")] * 99, ASK: [LOST]}
    ended = send(nodes, key, "--json", *own_nonce(250, signed.nonce), *options)
    assert (ended.returncode, json.loads(ended.stdout)["status"]) == (0, "succeeded")


@pytest.mark.parametrize(
    "faults",
    [
        {SEND: (202, b"cut sho", {})},
        {SEND: problem(403, "not-member")},
        {SEND: (403, b"<html>", {})},
        {ASK: problem(400, "malformed")},
        {ASK: problem(404, "not-found")},
        {ASK: (200, {"id": "00" * 32, "status": "expired"}, {})},
    ],
    ids=["cut", "refused", "proxy", "malformed", "not found", "expired early"],
)
def test_no_answer_is_final_once_the_signature_has_left(nodes, key, faults):
    nodes[0].faults = faults
    assert send(nodes, key, "--timeout=1s").returncode == 4


@pytest.mark.parametrize(
    "refusal", [problem(404, "not-found"), problem(400, "expired")], ids=["gone", "expired"]
)
def test_a_node_that_takes_forgets_and_then_refuses_it_settles_nothing(nodes, key, refusal):
    nodes[0].faults[SEND], nodes[0].forgetful = [None] + [refusal] * 9999, True
    with ThreadPoolExecutor() as threads:
        sending = threads.submit(send, nodes, key, f"--timeout={HANG_SECONDS}s")
        eventually("two refusals", lambda: len(nodes[0].asked(SEND)) > 3 or sending.done())
        nodes[0].forgetful = False
        assert (sending.result().returncode, len(nodes[0].ran)) == (0, 1)


@pytest.mark.parametrize("faults", [{CHECK: problem(403, "not-member")}, {"": (404, b"<html>", {})}])
def test_a_repeat_never_says_that_no_node_took_it(nodes, key, faults):
    nodes[0].faults, nodes[0].cut_off = faults, True
    repeat = ["--timeout=1s", *own_nonce(250, "22" * 16)]
    assert send(nodes, key, *repeat).returncode == send(nodes, "missing.key", *repeat).returncode == 4


@pytest.mark.parametrize("expires_on_the_way", [False, True])
@pytest.mark.parametrize(
    ("ran_at", "first_block", "code"), [(50, 1, 0), (150, 1, 0), (120, 100, 0), (None, 50, 3), (50, 51, 4)]
)
def test_the_blocks_decide_once_it_is_too_late_to_send(
    nodes, key, ran_at, first_block, code, expires_on_the_way
):
    if expires_on_the_way:
        _, status, _ = nodes[0].answer("/v1/status", {}, "")
        nodes[0].faults["GET /v1/status"] = [(200, status | {"height": 149}, {})] * 4
    signed = Key(SEED).sign(CALL, CHAIN_ID, 150)
    nodes[0].ran[signed.id], nodes[0].first_block, nodes[0].forgetful = ran_at, first_block, True
    assert send(nodes, key, *own_nonce(150, signed.nonce)).returncode == code
    assert bool(nodes[0].asked(SEND)) == expires_on_the_way


def test_an_old_homes_block_does_not_show_that_a_payment_never_ran(nodes, key):
    signed = Key(SEED).sign(CALL, CHAIN_ID, 150)
    (file := key.with_name("old.json")).write_text(signed.to_json())
    nodes[0].ran[signed.id], nodes[0].forgetful = 120, True
    nodes[0].faults["GET /v1/blocks/120/"] = [(200, {"height": 120, "results": [], "stale": True}, {})]
    assert attempt("tx", "send", "--signed", file, named(nodes)).returncode == 0


def test_a_repeat_is_not_signed_for_another_chain(nodes, key, tmp_path):
    repeat = repeat_of(send(nodes, key))
    (tmp_path / "signed.json").write_text(nodes[0].asked(SEND)[0][1])
    nodes[0].chain_id, nodes[0].requests = OTHER_CHAIN, []
    stored = attempt("tx", "send", "--signed", tmp_path / "signed.json", named(nodes))
    for ended in (send(nodes, key, *repeat), stored):
        assert (ended.returncode, "another chain" in ended.stderr) == (4, True)
    assert not nodes[0].asked(SEND)


def test_a_nonce_that_names_no_chain_is_not_signed_for_whichever_answers(nodes, key):
    ended = send(nodes, key, "--expires=250", "--nonce", "00" * 16)
    assert (ended.returncode, "--chain-id" in ended.stderr, nodes[0].asked(SEND)) == (4, True, [])
    repeat = repeat_of(send(nodes, key, *own_nonce(250, "00" * 16)))
    assert (send(nodes, key, *repeat).returncode, len(nodes[0].ran)) == (0, 1)
    nodes[0].chain_id, nodes[0].requests = OTHER_CHAIN, []
    ended = send(nodes, key, *repeat)
    assert (ended.returncode, "another chain" in ended.stderr, nodes[0].asked(SEND)) == (4, True, [])


def test_a_repeat_is_not_signed_with_another_key(nodes, key, tmp_path):
    seeds = [SEED, bytes(32)]
    for index, seed in enumerate(seeds):
        (tmp_path / f"{index}.key").write_text(seed.hex())
    nodes[0].row["owner"] = Key(seeds[0]).public
    repeat = repeat_of(send(nodes, tmp_path))
    nodes[0].row["owner"] = Key(seeds[1]).public
    assert (send(nodes, tmp_path, *repeat).returncode, len(nodes[0].ran)) == (0, 1)
    assert send(nodes, tmp_path / "1.key", *repeat).returncode == 4
    own = send(nodes, tmp_path, *own_nonce(250, "00" * 16))
    assert (own.returncode, "name one key file" in own.stderr, len(nodes[0].ran)) == (4, True, 1)


@pytest.mark.parametrize("nodes", [4], indirect=True)
@pytest.mark.parametrize("lie", ["expired", "failed"])
def test_one_liar_of_four_cannot_fake_a_status(nodes, lie):
    id = "44" * 32
    nodes[0].faults[ASK] = (200, {"id": id, "status": lie, "height": 9, "error": "no"}, {})
    assert attempt("tx", "status", id, named(nodes)).returncode == 4
    nodes[0].ran[id] = 200
    assert attempt("tx", "status", id, named(nodes), f"--wait={HANG_SECONDS}s").returncode == 0


@pytest.mark.parametrize("nodes", [2], indirect=True)
@pytest.mark.parametrize("lie", ["expired", "failed", "succeeded"])
@pytest.mark.usefixtures("either_trust")
def test_one_liar_of_two_cannot_fake_an_outcome(nodes, key, lie):
    id = "44" * 32
    nodes[0].faults[ASK] = (200, {"id": id, "status": lie, "height": 9, "error": "no"}, {})
    nodes[0].height, nodes[1].cut_off, nodes[1].advances = 10**7, True, True
    assert attempt("tx", "status", id, named(nodes)).returncode == 4
    binding = NONCE_MARK + hashlib.sha256(bytes.fromhex(CHAIN_ID + Key(SEED).member)).digest()[:4]
    assert send(nodes, key, "--timeout=1s", *own_nonce(10**6, binding.hex() + "00" * 8)).returncode == 4


@pytest.mark.parametrize("nodes", [2], indirect=True)
def test_only_a_success_counts_while_one_of_two_is_down(nodes, key):
    nodes[0].faults[""] = LOST
    assert send(nodes, key, "--trust-either").returncode == 0
    nodes[1].faults[ASK] = (200, {"status": "failed", "height": 9, "error": "no"}, {})
    assert send(nodes, key, "--trust-either", "--timeout=2s", *own_nonce(250, "00" * 16)).returncode == 4


@pytest.mark.parametrize(("nodes", "code"), [(2, 4), (3, 0)], indirect=["nodes"])
@pytest.mark.usefixtures("either_trust")
def test_one_node_cannot_fake_the_feed(nodes, code):
    call = {"height": 5, "index": 0, "time_ms": 1, "id": "44" * 32, "expires": 9, "call": "forged"}
    page = {"calls": [call | {"status": "succeeded"}], "next": "201.0", "complete_height": 200, "height": 200}
    nodes[0].faults["GET /v1/feed"] = (200, page, {})
    ended = attempt("feed", "--from=1", named(nodes), "--timeout=3s")
    assert (ended.returncode, "forged" in ended.stdout) == (code, False), ended.stderr


@pytest.mark.parametrize("nodes", [2], indirect=True)
def test_one_of_two_cannot_fake_a_success_or_a_page_while_the_other_is_down(nodes, key):
    nodes[0].faults[""], nodes[1].cut_off = LOST, True
    nodes[1].faults[ASK] = (200, {"status": "succeeded", "height": 200}, {})
    assert send(nodes, key, "--timeout=5s", *own_nonce(250, "00" * 16)).returncode == 4
    assert attempt("feed", "--from=1", "--chain-id", CHAIN_ID, named(nodes), "--timeout=3s").returncode == 4


@pytest.mark.parametrize("nodes", [2], indirect=True)
def test_pages_of_different_lengths_give_what_they_share(nodes):
    nodes[0].height, nodes[1].advances = 17, True
    ended = attempt(
        "--json", "feed", "--from=5", "--chain-id", CHAIN_ID, named(nodes), f"--timeout={HANG_SECONDS // 10}s"
    )
    assert json.loads(ended.stdout).get("next") == "18.0"
    nodes[0].first_block = nodes[1].first_block = 9
    assert "stepwise:pruned" in attempt("--json", "feed", "--from=1", named(nodes)).stdout


def test_a_chosen_nonce_must_name_the_start_of_a_long_lived_payment(nodes, key):
    start, life = (
        Key(SEED).sign(CALL, CHAIN_ID, 900, starts=5).nonce[:16],
        ["--starts=5", *own_nonce(900, "22" * 16)],
    )
    for ended in (attempt("tx", "sign", CALL, "--key", key, *life), send(nodes, key, "--timeout=20s", *life)):
        assert ended.returncode != 0 and start in ended.stderr
    assert not nodes[0].asked(SEND)


def test_the_bytes_by_which_a_nonce_names_its_start_are_pinned():
    named = bytes.fromhex(CHAIN_ID + Key(SEED).member + "0000000000000005")
    nonce = Key(SEED).sign(CALL, CHAIN_ID, 900, starts=5).nonce
    assert nonce[:16] == "57e9315e" + hashlib.sha256(named).hexdigest()[:8]


def test_what_may_repeat_a_long_lived_payment_of_0_7_0_without_its_start_is_not_sent(nodes, key):
    ended = send(nodes, key, "--timeout=20s", *own_nonce(900, "22" * 16))
    assert ended.returncode != 0 and "--signed" in ended.stderr and not nodes[0].asked(SEND)


def test_a_repeat_of_an_ordinary_payment_takes_no_life(nodes, key):
    first = send(nodes, key)
    again = send(nodes, key, "--life=1m", "--timeout=20s", *repeat_of(first))
    assert (first.returncode, len(nodes[0].ran)) == (0, 1) and "--starts" in again.stderr


@pytest.mark.parametrize("nodes", [2, 4], indirect=True)
def test_a_checkpoint_goes_back_only_when_the_deciding_nodes_say_so(nodes, tmp_path):
    seen, lower = f"{CHAIN_ID} 200-{'ab' * 32}\n", f"5-{'cd' * 32}"
    (file := tmp_path / "seen").write_text(seen)
    for calling_void, kept in [(nodes[:1], seen), (nodes, f"{CHAIN_ID} {lower}\n")]:
        for node in calling_void:
            node.checkpoint = lower
        assert json.loads(attempt("--json", "query", "{}", "--seen", file, named(nodes)).stdout)["result"]
        assert file.read_text() == kept


@pytest.mark.parametrize("nodes", [2], indirect=True)
def test_one_of_two_cannot_fake_a_members_keys(nodes):
    member = Key(SEED).member
    shown = {"chain_id": CHAIN_ID, "height": 200, "member": member, "keys": [member], "sequence": 0}
    nodes[0].faults["GET /v1/members"], nodes[1].faults[""] = (200, shown, {}), LOST
    listing = ["keys", "list", "--member", member, named(nodes)]
    assert attempt(*listing, "--timeout=5s").returncode == 4
    nodes[1].faults = nodes[0].faults
    assert member in attempt(*listing).stdout


@pytest.mark.parametrize("nodes", [2], indirect=True)
def test_one_nodes_list_of_withdrawn_certificates_does_not_end_a_read(nodes):
    for node, code in zip(nodes, (0, 1)):
        node.faults[""] = problem(403, "forbidden")
        assert attempt("query", "{}", named(nodes), "--trust-either").returncode == code


def test_no_password_is_printed(nodes):
    url = nodes[0].url.replace("//", "//bank:secret@")
    nodes[0].faults[""] = (404, b"", {})
    for arguments in (
        ["digest", "--node", url],
        ["status", "--node", "x" + url],
        ["status", url],
        ["status", "--help"],
    ):
        ended = attempt(*arguments, env=os.environ | {"STEPWISE_NODE": url})
        assert "secret" not in ended.stdout + ended.stderr


def test_a_real_node_names_its_chain_and_finds_flaws_without_a_signature(shared_devnet, key):
    api, member = shared_devnet.apis[0], shared_devnet.folder / "genesis/keys/0.key"
    chain_id = shared_devnet.run("status")["chain_id"]
    assert urllib3.request("GET", f"{api}/nothing").headers["Stepwise-Chain"] == chain_id
    client = Client(shared_devnet.apis, chain_id)
    for signer, call, flaw in [(member, '{"pay": {}}', "bad-call"), (key, CALL, "not-member")]:
        ended = attempt("--json", "tx", "send", call, "--key", signer, "--node", ",".join(shared_devnet.apis))
        assert (ended.returncode, json.loads(ended.stdout)["type"]) == (1, f"urn:stepwise:{flaw}")
        rejected = client.settle(client.sign(Key.load(signer), call), never_sent=True)
        assert rejected.type == f"urn:stepwise:{flaw}"


def test_a_timeout_does_not_blame_a_node_for_a_request_that_succeeded():
    page = {"chain_id": "ab" * 32, "height": 1, "calls": [], "next": "2", "complete_height": 1}
    with scripted(lambda _: (200, page | {"block_time_ms": 1000})) as address:
        client = Client([f"http://{address}"], page["chain_id"])
        transaction = client.sign(Key(SEED), CALL)
        client.feed(1)
        outcome = client.settle(transaction, timeout=0)
    assert outcome == Unknown("no final status (the time ran out, and no node has failed)")


@pytest.mark.parametrize(("member", "code"), [("22" * 32, 4), (Key(SEED).member, 3)])
def test_only_blocks_that_would_show_a_payment_prove_its_expiry(nodes, key, member, code):
    nodes[0].faults["GET /v1/blocks"] = (200, {"height": 1, "results": [], "member": member}, {})
    assert send(nodes, key, *own_nonce(150, "00" * 16)).returncode == code
