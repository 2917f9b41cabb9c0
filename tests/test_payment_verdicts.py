"""What both clients must say of a payment id, whatever the ledger holds and its nodes answer.

Each case is played once with `stepwise tx send --file` and once with Python's `pay`, through stand-ins for real nodes.
"""

import json
import os
import re
import shlex
from collections import Counter
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import quote, unquote

import pytest
from dashboard import opened
from harness import attempt, eventually, fetch
from scripted_nodes import serving
from stepwise_client import Client, Refused, Unknown, calls, read_payments
from stepwise_client.payment_ids import KEPT_BLOCKS, KEPT_MS
from test_dashboard_jobs import finds
from test_envelopes import Bank

# Two envelopes.
ROWS = 1030
# For a run that must give up, and for one that must not.
SHORT, LONG = 2, 120
# How the command and Python say that one node has refused what another has not.
DISAGREEMENT = "they differ|too few nodes confirm its refusal"


def problem(status, name, **more):
    return status, {"type": f"urn:stepwise:{name}", "title": name, "status": status, "detail": name, **more}


def stand_in(api, lie):
    """A node that answers with `lie(path, body, truth)`, or with the truth if that gives nothing."""

    def answer(request, sent):
        def truth(path=request.path):
            with closing(HTTPConnection(api.removeprefix("http://"))) as node:
                node.request(request.command, path, sent)
                reply = node.getresponse()
                data = reply.read()
                return reply.status, json.loads(data) if data else b""

        return lie(unquote(request.path), sent, truth) or truth()

    return serving(answer)


def honest(*_):
    return None


def refusing(route, status, name):
    return lambda path, *_: path.startswith(route) and problem(status, name)


def losing_later_envelopes(path, body, _):
    return path == "/v1/transactions" and b"#1" in body and (502, b"down")


def forgetting(suffix):
    def lie(path, _, truth):
        if re.match(rf"/v1/payment-ids/[^#?]*{suffix}\?", path):
            status, body = truth()
            return status, body | {"record": None} if status == 200 else body
        return None

    return lie


class Case:
    """A bank with a new payee, and a new payment id."""

    def __init__(self, net, client, name):
        self.net, self.pay, self.name = net, getattr(self, client), name
        self.bank = Bank(net, f"payee-{name}")
        self.member = self.bank.key.member

    def rows(self, count=ROWS):
        return [calls.transfer(self.bank.account, self.bank.payee, 1)] * count

    def send(self, rows=None, lies=(honest,), suffix="", timeout=LONG):
        """Gives the verdict, and keeps the words that came with it."""
        with ExitStack() as stack:
            urls = ["http://" + stack.enter_context(stand_in(*it)) for it in zip(self.net.apis, lies)]
            return self.pay(rows or self.rows(), self.name + suffix, urls, timeout)

    def command(self, rows, payment_id, urls, timeout):
        (file := self.net.folder / f"{self.name}.jsonl").write_text("\n".join(rows))
        options = ["--file", file, "--payment-id", payment_id, f"--timeout={timeout}s"]
        ended = attempt("tx", "send", "--key", self.bank.path, "--node", ",".join(urls), *options)
        self.words = ended.stderr
        return {0: "paid", 1: "refused", 4: "unknown"}[ended.returncode]

    def python(self, rows, payment_id, urls, timeout, trust_either=False):
        client = Client(urls, self.bank.client.chain_id, patience=LONG, trust_either=trust_either)
        try:
            paid = client.pay(self.bank.key, rows, payment_id, timeout=timeout)
        except Refused as refusal:
            self.words = str(refusal)
            return "refused"
        self.words = str({it.outcome for it in paid})
        return "unknown" if any(isinstance(it.outcome, Unknown) for it in paid) else "paid"

    def gives_up(self, words, send=None, **options):
        """A busy machine may use up a short timeout before the run has met what stops it. `words` is a pattern."""

        def has_met_it():
            assert (send or self.send)(timeout=SHORT, **options) == "unknown", self.words
            return re.search(words, self.words)

        eventually(words, has_met_it)

    def interrupt(self):
        """Pays the first envelope alone."""

        def has_begun():
            assert self.send(lies=[losing_later_envelopes], timeout=SHORT) == "unknown"
            return self.summary() == (1024, 1)

        eventually("the first envelope", has_begun)

    def summary(self):
        """How many have succeeded and are unknown, on which the API, the command and Python must agree."""
        path = f"/v1/payment-ids/{quote(self.name)}?member={self.member}&min_height={self.height()}"
        shown = json.loads(eventually("the record", lambda: fetch(self.net.apis[0] + path)))["summary"]
        if not shown or shown["unknown"] > 1:
            return None
        asked = ["tx", "status", "--payment-id", self.name, "--member", self.member]
        status = json.loads(attempt("--json", *asked, "--node", self.net.apis[0]).stdout)
        ran = Counter(map(bool, self.bank.client.paid(self.member, self.name)))
        counts = shown["succeeded"], shown["unknown"]
        assert counts == (status["succeeded"], status["unknown"]) == (ran[True], ran[False])
        return counts

    def height(self):
        return self.bank.client.status().height

    def received(self):
        return self.bank.received(self.height() + 3)


@pytest.fixture(params=["command", "python"])
def case(request, shared_devnet):
    return Case(shared_devnet, request.param, os.urandom(6).hex())


def test_the_id_of_a_files_later_envelope_is_not_free(case):
    case.interrupt()
    assert case.send(case.rows(1), suffix="#1") == "refused" and "belongs to the file" in case.words
    assert case.bank.post(case.rows(1), case.name + "#1")["type"].endswith("payment-id-reused")
    assert case.send(case.rows(1), suffix="#2") == "paid"
    assert case.send(case.rows(1024)) == "refused"
    assert (case.send(), case.summary(), case.received()) == ("paid", (ROWS, 0), ROWS + 1)


def test_a_file_whose_later_id_was_taken_before_is_refused_whole(case):
    assert case.send(case.rows(1), suffix="#1") == "paid"
    assert (case.send(), case.received()) == ("refused", 1)


def test_another_list_under_a_later_id_is_not_taken_for_the_rest(case):
    def intruding(path, body, _):
        if path == "/v1/transactions" and not case.bank.client.paid(case.member, case.name + "#1"):
            case.bank.client.pay(case.bank.key, case.rows(2), case.name + "#1")

    assert case.send(lies=[intruding]) == "unknown" and "under a new id" in case.words
    assert (case.summary(), case.received()) == ((1024, 1), 1026)


def test_a_file_that_has_lost_a_record_is_not_sent_again(case):
    assert case.send(case.rows(2050)) == "paid"
    assert case.send(case.rows(2050), [forgetting("")]) == "refused" and "too long ago" in case.words

    def old(path, body, truth):
        """Three days and their blocks have passed, and the second envelope's record has gone."""
        plain = re.sub(r"&min_height=\d+", "", path).replace("#", "%23")
        status, shown = truth(plain)
        if path.startswith("/v1/status"):
            shown["time_ms"] += KEPT_MS
        if path.startswith(("/v1/status", "/v1/payment-ids")):
            shown["height"] += KEPT_BLOCKS
        return status, shown | {"record": None} if "#1?" in path else shown

    assert case.send(case.rows(2050), [old]) == "refused" and "too long ago" in case.words
    assert case.received() == 2050


@pytest.mark.parametrize("suffix", [" ", "\r", "\u200b"])
def test_an_id_with_something_unseen_is_refused(case, suffix):
    assert case.send(case.rows(1), suffix=suffix) == "refused" and "invisible" in case.words


@pytest.mark.parametrize(
    "lie",
    [
        ("/v1/check", 403, "not-member"),
        ("/v1/check", 409, "payment-id-reused"),
        ("/v1/payment-ids", 403, "forbidden"),
    ],
    ids=lambda it: it[2],
)
def test_a_refusal_that_an_earlier_try_may_not_have_met_leaves_the_outcome_unknown(case, lie):
    case.gives_up(lie[2], rows=case.rows(1), lies=[refusing(*lie)])


def test_a_certificate_that_is_withdrawn_half_way_leaves_the_rest_unknown(case):
    case.interrupt()
    case.gives_up("forbidden", lies=[refusing(f"/v1/payment-ids/{case.name}#1", 403, "forbidden")])


@pytest.mark.parametrize("lie", [(409, "payment-id-reused"), (400, "bad-call")], ids=lambda it: it[1])
def test_one_node_refuses_no_file(case, lie):
    liar = refusing("/v1/check", *lie)
    case.gives_up(DISAGREEMENT, rows=case.rows(1), lies=[liar, honest])
    assert (case.send(case.rows(1), [liar, honest, honest]), case.received()) == ("paid", 1)


def test_one_node_passes_no_malformed_file(case):
    def passing(path, *_):
        return path.startswith("/v1/check") and (204, b"")

    assert case.send([*case.rows(1), '{"transfer": {}}'], [passing, honest, honest, honest]) == "refused"
    assert case.received() == 0


def test_a_call_that_is_malformed_only_to_a_node_that_is_behind_is_paid(case):
    refusals = [problem(400, "bad-call", call=0)]

    def behind(path, *_):
        return path.startswith("/v1/check") and refusals and refusals.pop()

    assert case.send(case.rows(1), [behind]) == "paid" and not refusals


def test_a_check_outlives_any_link(case):
    def slow(path, body, _):
        """The check arrives 200 blocks after it was made."""
        is_late = path.startswith("/v1/check") and json.loads(body)["expires"] < case.height() + 200
        return is_late and problem(400, "expired")

    assert case.send(lies=[slow]) == "paid"


def test_an_answer_about_another_id_is_not_believed(case):
    assert case.send(case.rows(1)) == "paid"

    def normalizing(path, _, truth):
        return "/../" in path and truth(path.replace(f"{case.name}/../", ""))

    case.gives_up("another member or id", rows=case.rows(1), lies=[normalizing], suffix=f"/../{case.name}")


@pytest.fixture
def single(shared_devnet):
    """A case, and a way to send one payment of it with the command."""
    case = Case(shared_devnet, "command", os.urandom(6).hex())

    def send(*options, lie=honest):
        with stand_in(shared_devnet.apis[0], lie) as url:
            return attempt(
                "tx", "send", *case.rows(1), "--key", case.bank.path, "--node", f"http://{url}", *options
            )

    return case, send


def printed(ended):
    return shlex.split(re.search(r"sending \w+ \((.*)\)", ended.stderr)[1])


def test_a_copy_that_has_expired_does_not_end_its_payment(single):
    case, send = single
    first = ["--payment-id", case.name, "--starts=1", f"--expires={case.height() + 30}"]

    def expiring(path, *_):
        if path == "/v1/transactions":
            return 202, {"id": "00" * 32}
        return None

    ended = send(*first, lie=expiring)
    assert ended.returncode == 4 and "never" not in ended.stdout
    assert (send("--payment-id", case.name).returncode, case.received()) == (0, 1)


def test_a_repeat_with_the_printed_options_is_never_called_unsent(single):
    case, send = single
    first = ["--payment-id", case.name]
    again = printed(send(*first))
    assert send(*first, *again, lie=refusing("/v1/check", 403, "not-member")).returncode == 0
    for refusal in (403, "not-member"), (400, "bad-call"):

        def behind(*asked, refusal=refusal):
            return forgetting("")(*asked) or refusing("/v1/check", *refusal)(*asked)

        assert send(*again, lie=behind).returncode == 4
    assert case.received() == 1


def test_a_repeat_in_another_form_is_refused(single):
    case, send = single
    added = send(*printed(send()), "--payment-id", case.name)
    assert added.returncode == 4 and "second payment" in added.stderr
    options = ["--chain-id", case.bank.client.chain_id, f"--expires={case.height() + 90}"]
    sign = ["tx", "sign", *case.rows(1), "--key", case.bank.path, *options]
    nonce = json.loads(attempt(*sign, "--payment-id", case.name).stdout)["nonce"]
    assert "second payment" in send(*options, "--nonce", nonce).stderr
    assert "second payment" in attempt(*sign, "--nonce", "11" * 16, "--payment-id", case.name).stderr
    assert case.received() == 1


def random_bytes_after_a_loss(case, count, files):
    """How many bytes vary among the nonces of some files."""
    nonces = []

    def after_a_loss(path, body, truth):
        if path.startswith("/v1/status"):
            status, shown = truth()
            return status, shown | {"void": {"through": 10**6, "nonce_tag": "aabbccdd"}}
        if path == "/v1/transactions":
            nonces.append(bytes.fromhex(json.loads(body)["nonce"]))
        return None

    for number in range(files):
        case.send(case.rows(count), [after_a_loss], f"-{number}")
    return sum(len(set(column)) > 1 for column in zip(*nonces))


def test_few_rows_hide_behind_64_random_bits(case):
    assert random_bytes_after_a_loss(case, 2, 5) == 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mark and the tag leave four bytes")
def test_known_issue_a_long_file_hides_behind_64_random_bits_after_a_loss(shared_devnet):
    case = Case(shared_devnet, "python", os.urandom(6).hex())
    assert random_bytes_after_a_loss(case, ROWS, 2) >= 8


def test_decimals_are_compared_with_the_ledgers(shared_devnet):
    case, file = Case(shared_devnet, "command", os.urandom(6).hex()), shared_devnet.folder / "yen.csv"

    def ledger(path, body, truth):
        """It has euros, dollars and yen, and finds every call malformed. So a file gets that far, or not."""
        if path.startswith("/v1/query"):
            decimals = {"EUR": 2, "USD": 2, "JPY": 0}[json.loads(body)["currency"]["currency"]]
            return 200, {"height": case.height(), "result": {"decimals": decimals}}
        return path.startswith("/v1/check") and problem(400, "bad-call")

    with stand_in(shared_devnet.apis[0], ledger) as node:
        for currencies, words in [
            ("JPY", "ledger gives it 0"),
            ("EUR JPY", "ledger gives it 0"),
            ("EUR USD", "bad-call"),
        ]:
            file.write_text(
                "from,to,amount,currency\n" + "".join(f"a,b,300,{it}\n" for it in currencies.split())
            )
            options = ["--file", file, "--decimals=2", "--payment-id=yen", "--node", f"http://{node}"]
            ended = attempt("tx", "send", "--key", case.bank.path, *options)
            assert ended.returncode == 1 and words in ended.stderr, ended.stderr
            rows = read_payments(file, dict.fromkeys(currencies.split(), 2))
            assert case.python(rows, "yen", [f"http://{node}"], LONG) == "refused" and words in case.words


def send_sheet(case, client, text, urls, decimals=2, trust_either=False, timeout=LONG):
    """Pays a file of CSV in MRW, and gives the verdict."""
    (file := case.net.folder / f"{case.name}.csv").write_text(text)
    if client == "command":
        options = [
            "--file",
            file,
            f"--decimals={decimals}",
            "--payment-id",
            case.name,
            f"--timeout={timeout}s",
        ]
        options += ["--trust-either"] * trust_either
        ended = attempt("tx", "send", "--key", case.bank.path, "--node", ",".join(urls), *options)
        case.words = ended.stderr
        return {0: "paid", 1: "refused", 3: "failed", 4: "unknown"}[ended.returncode]
    return case.python(read_payments(file, {"MRW": decimals}), case.name, urls, timeout, trust_either)


def with_decimals(case, decimals):
    answer = 200, {"height": case.height() + 10**6, "result": {"decimals": decimals}}
    return lambda path, *_: path.startswith("/v1/query") and answer


def sheet(case, amount, count=1):
    return "from,to,amount\n" + f"{case.bank.account},{case.bank.payee},{amount}\n" * count


@pytest.mark.parametrize("client", ["command", "python"])
def test_an_amount_with_a_decimal_mark_is_no_count_of_cents(shared_devnet, client):
    case = Case(shared_devnet, client, os.urandom(6).hex())
    for decimals, verdict, received in (2, "refused", 0), (0, "paid", 7):
        with stand_in(shared_devnet.apis[0], with_decimals(case, decimals)) as node:
            assert send_sheet(case, client, sheet(case, "7.00"), [f"http://{node}"], 0) == verdict, case.words
        assert case.received() == received


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_file_that_began_with_wrong_decimals_goes_no_further(shared_devnet, client):
    case = Case(shared_devnet, client, os.urandom(6).hex())
    case.interrupt()
    with stand_in(shared_devnet.apis[0], with_decimals(case, 0)) as node:
        assert send_sheet(case, client, sheet(case, "0.01", ROWS), [f"http://{node}"]) == "unknown"
    assert "ledger gives it 0" in case.words and "no more of it is sent" in case.words
    assert case.received() == 1024


@pytest.mark.parametrize(("client", "payee"), [("command", " {}"), ("command", "'{}"), ("python", " {}")])
def test_a_list_that_began_with_its_quoted_cells_as_they_stand_is_the_same_list(shared_devnet, client, payee):
    case = Case(shared_devnet, client, os.urandom(6).hex())
    payee = payee.format(case.bank.payee)
    rows = [*case.rows(ROWS - 1), calls.transfer(case.bank.account, payee, 1)]

    def has_begun():
        case.send(rows, [losing_later_envelopes], timeout=SHORT)
        return case.summary() == (1024, 1)

    eventually("the first envelope", has_begun)
    text = sheet(case, "0.01", ROWS - 1) + f'"{case.bank.account}","{payee}"," 0.01"\n'
    with stand_in(shared_devnet.apis[0], with_decimals(case, 2)) as node:
        # The last row names no account.
        assert (
            send_sheet(case, client, text, [f"http://{node}"])
            == {"command": "failed", "python": "paid"}[client]
        ), case.words
    assert case.received() == ROWS - 1


@pytest.mark.parametrize("client", ["command", "python"])
def test_one_of_two_trusted_nodes_says_that_the_ledger_has_no_decimals_only_alone(shared_devnet, client):
    case, apis = Case(shared_devnet, client, os.urandom(6).hex()), shared_devnet.apis
    with stand_in(apis[0], refusing("/v1/query", 400, "bad-query")) as silent:
        with stand_in(apis[1], lambda *_: (502, b"down")) as down:
            urls = [f"http://{silent}", f"http://{down}"]
            assert send_sheet(case, client, sheet(case, "0.07"), urls, trust_either=True) == "paid", (
                case.words
            )
        case.name += "-yen"
        with stand_in(apis[1], with_decimals(case, 0)) as other:
            urls = [f"http://{silent}", f"http://{other}"]

            def send(timeout):
                return send_sheet(
                    case, client, sheet(case, "3"), urls, trust_either=True, timeout=2 * timeout
                )

            case.gives_up(DISAGREEMENT, send)
    assert case.received() == 7


def test_the_dashboard_finds_a_payment_id_and_names_a_repeat(shared_devnet):
    case = Case(shared_devnet, "python", os.urandom(6).hex())
    case.interrupt()
    first, repeat = [case.bank.post(case.rows(1), "twice")["id"] for _ in range(2)]
    heights = [case.bank.outcome(it)["height"] for it in (first, repeat)]
    ran = case.bank.client.paid(case.member, "twice")[0].id
    with opened(shared_devnet.apis[0]) as page:
        finds(page, case.name, "unfinished", "1,024 succeeded, 0 failed, 1 unknown")
        finds(page, repeat if ran == first else first, "succeeded", "This copy did not run")
    assert heights[0] == heights[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="blocks list only the ids of calls")
def test_known_issue_a_search_of_the_blocks_finds_an_envelopes_own_id(shared_devnet):
    case = Case(shared_devnet, "python", os.urandom(6).hex())
    sent = case.bank.post(case.rows(2), case.name)
    path = f"/v1/blocks/{case.bank.outcome(sent['calls'][0])['height']}/results"
    assert sent["id"] in eventually("its block", lambda: fetch(shared_devnet.apis[0] + path))
