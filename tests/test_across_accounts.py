"""The six jobs of docs/upgrade/across-accounts.md, on a network that pays and loses validators meanwhile."""

import json
import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import ROUND_HALF_UP, Decimal
from threading import Event

import pytest
from harness import PROGRAM, RUNTIMES, attempt, eventually, fetch, frozen, running, stepwise, stop
from stepwise_client import Client, Failed, Key, Succeeded

RATE = Decimal("7.53450")


class Network:
    def __init__(self, devnet):
        self.devnet, self.run = devnet, devnet.run
        self.client = Client(devnet.apis, devnet.run("status")["chain_id"])
        keys = map(Key.load, (devnet.folder / "genesis/keys").glob("*.key"))
        self.keys = {key.public: key for key in keys}
        self.rows = self.export("genesis")
        self.owners = {row["account"]: row["owner"] for row in self.rows if "owner" in row}

    def export(self, snapshot):
        rows = attempt("export", "--snapshot", snapshot, cwd=self.devnet.folder).stdout
        return [json.loads(row) for row in rows.splitlines()]

    def send(self, account, name, fields):
        signed = self.client.sign(self.keys[self.owners[account]], json.dumps({name: fields}))
        return self.client.settle(signed)

    def succeed(self, account, name, *calls):
        with ThreadPoolExecutor(len(calls)) as pool:
            outcomes = list(pool.map(lambda fields: self.send(account, name, fields), calls))
        assert all(isinstance(it, Succeeded) for it in outcomes), outcomes

    def decide(self, name, **fields):
        self.run("upgrade", "call", json.dumps({name: fields}), "--key=net/operators")

    def ask(self, name, **fields):
        return self.client.query({name: fields}).value

    def upgrade(self, module, *options):
        code = RUNTIMES / f"{module}.wasm"
        height = self.devnet.lock_in("--code", code, *options)
        self.devnet.status_when(module, lambda status: status["height"] >= height)
        assert (ended := self.run("upgrade", "status")["ended"])["ending"] == "enacted", ended
        return height

    def pay_until(self, done, accounts):
        while not done.is_set():
            payer, payee = random.sample(accounts, 2)
            outcome = self.send(
                payer, "transfer", {"from": payer, "to": payee, "amount": random.randrange(3000)}
            )
            assert isinstance(outcome, Succeeded) or outcome.error == "insufficient funds"

    def feed(self, last):
        page = {"next": 1, "complete_height": 0}
        while page["complete_height"] < last:
            page = json.loads(fetch(f"{self.devnet.apis[0]}/v1/feed?from={page['next']}"))
            yield from (call for call in page["calls"] if call["height"] <= last)


def signed_calls(url):
    return [call for call in json.loads(fetch(url) or '{"calls": []}')["calls"] if call["signer"]]


def money(rows):
    """The amounts of an export, by account, asset and bucket."""
    amounts = Counter()
    for row in rows:
        if "hold" in row:
            amounts[row["account"], row.get("currency", "MRW"), "held"] += int(
                row.get("units", row["amount"])
            )
        elif "owner" in row:
            amounts[row["account"], "MRW", "available"] = int(row["balance"])
            for other in row.get("currencies", []):
                amounts[row["account"], other["currency"], "available"] = int(other["available"])
    return amounts


def post(amounts, calls):
    for posting in (it for call in calls for it in call["postings"] if it["bucket"] != "hold"):
        place = posting["account"], posting["asset"], posting["bucket"]
        assert amounts[place] == int(posting["before"]), posting
        amounts[place] = int(posting["after"])


def euros(kuna):
    return int((kuna / RATE).quantize(1, ROUND_HALF_UP))


@pytest.mark.parametrize("devnet", [{"modules": ["marrow-v2", "marrow-v3"]}], indirect=True)
def test_the_six_jobs_run_under_faults_and_equal_one_offline_run(devnet):
    net, done = Network(devnet), Event()
    holds = Counter(row["account"] for row in net.rows if "hold" in row)
    [(giant, giant_holds)] = holds.most_common(1)
    bank = net.owners[giant]
    others = [account for account, owner in net.owners.items() if owner != bank]
    kuna_holds = [1000 + 37 * number for number in range(30)]
    kuna = {account: random.Random(account).randrange(10**9) for account in others[:20]} | {giant: 10**6}

    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        payers = [pool.submit(net.pay_until, done, others[:200]) for _ in range(4)]
        stack.callback(done.set)

        def crash(node):
            stop(devnet.homes[node], signal.SIGKILL)
            command = [PROGRAM, "node", "--home", devnet.homes[node]]
            stack.enter_context(running(command, devnet.folder / f"restarted-{node}.log"))

        net.upgrade("marrow-v4", "--items-per-block=500")
        crash(1)
        net.succeed(giant, "open", {"account": "treasury"}, {"account": "merged"}, {"account": "idle"})
        net.succeed(giant, "transfer", {"from": giant, "to": "idle", "amount": 499})
        for code in ["HRK", "EUR"]:
            net.decide("add_currency", currency=code, decimals=2, issuer=bank)
        net.succeed(giant, "issue", *({"currency": "HRK", "to": to, "amount": n} for to, n in kuna.items()))
        hold = {"account": giant, "currency": "HRK"}
        net.succeed(giant, "place_hold", *(hold | {"hold": 10**12 + n, "amount": n} for n in kuna_holds))
        devnet.await_phase("finished")

        net.decide(
            "set_limit", account=giant, floor=str(int(net.ask("position", owner=bank)["available"]) - 9)
        )
        net.upgrade("marrow-v4.1")
        hold = {"account": giant, "hold": 10**13}
        refused = net.send(giant, "place_hold", hold | {"amount": 10})
        assert isinstance(refused, Failed) and refused.error == "over the member's limit"

        def place_expiring():
            expiring = hold | {"amount": 9, "expires_ms": int(time.time() * 1000) + 5000}
            return isinstance(net.send(giant, "place_hold", expiring), Succeeded) and expiring["expires_ms"]

        expires_ms = eventually("a hold that expires", place_expiring)
        height = net.upgrade("marrow-jobs", "--items-per-block=500")
        net.succeed(giant, "merge", {"account": giant, "into": "merged"})
        with frozen(devnet.pids[2]):
            devnet.await_phase("finished")
        crash(3)
        eventually("the expiry", lambda: net.ask("hold", **hold) is None)
        done.set()
        [payer.result() for payer in payers]
        devnet.status_when("the jobs", lambda it: it["height"] > net.client.height and not it["overdue"])

        treasury, vault = net.ask("account", account="treasury"), net.ask("vault")
        assert treasury["balance"] == treasury["owed"] == "0"
        net.decide("pay_out", to="treasury", amount=vault["owed"])
        for kind in ["due", "expiry"]:
            for command in ["hold", "lift"]:
                net.run("upgrade", command, "--kind", kind, "--key=net/operators")

        number = net.ask("account", account=others[0])["number"]
        assert net.ask("account", account=number) == net.ask("account", account=others[0])
        payees = {number: others[0], giant: "merged", others[1]: others[1]}
        legs = [{"from": "treasury", "to": name, "amount": 1, "reference": name} for name in payees]
        listed, page = [], {"next": None}
        while not listed or page["next"]:
            page = net.ask("accounts", owner=bank, after=page["next"], limit=7)
            listed += page["accounts"]
        position = net.ask("position", owner=bank)
        last = net.run("snapshot", "save", "--out=end")["height"]
        calls = list(net.feed(last))
        net.succeed(giant, "batch", {"transfers": legs})
        for name, account in payees.items():
            url = f"{devnet.apis[0]}/v1/feed?from={last + 1}&account={account}"
            [paid] = eventually("the leg", lambda url=url: signed_calls(url))
            assert paid["references"] == [name]
        assert net.run("verify", "--snapshot=marrow-v3")["offline_root_matches"]
        for node in range(4):
            devnet.status_when("every node to follow", lambda status: status["height"] >= last, node)

    # What one offline run makes of the balances before H.
    amounts, end = money(net.rows), net.export("end")
    post(amounts, [call for call in calls if call["height"] < height])
    cents = {account: amounts[account, "MRW", "available"] for account in [*net.owners, "idle"]}
    dormant = [n for account, n in cents.items() if n < 500 and not holds[account]]
    post(amounts, [call for call in calls if call["height"] >= height])
    assert any(dormant)
    assert amounts["treasury", "MRW", "available"] == sum(dormant) + sum(n // 1000 for n in cents.values())
    kuna["merged"] = kuna.pop(giant) - sum(kuna_holds)
    expected = {(account, "EUR", "available"): euros(n) for account, n in kuna.items()}
    expected["merged", "EUR", "held"] = sum(map(euros, kuna_holds))
    assert {place: n for place, n in amounts.items() if n and place[1] in ["EUR", "HRK"]} == expected
    rounding = amounts.pop((vault["account"], "rounding", "down"), 0) - amounts.pop(
        (vault["account"], "rounding", "up"), 0
    )
    assert rounding == (sum(kuna.values()) + sum(kuna_holds) - RATE * sum(expected.values())) * 10**5

    assert +amounts == +money(end)
    left = Counter(row["account"] for row in end if "hold" in row)
    assert (left[giant], left["merged"]) == (0, giant_holds + len(kuna_holds))
    assert sorted(listed) == sorted(row["account"] for row in end if row.get("owner") == bank)
    for bucket in ["available", "held"]:
        assert int(position[bucket]) == sum(amounts[account, "MRW", bucket] for account in listed)
    scheduled = [call for call in calls if call["call"].startswith('{"due"')]
    assert {call["status"] for call in scheduled} == {"succeeded"}
    [expiry] = [call for call in scheduled if '"expiry"' in call["call"]]
    assert expiry["time_ms"] >= expires_ms


def test_a_rehearsal_runs_scheduled_calls_and_names_those_that_fail(tmp_path):
    stepwise(
        "genesis", "generate", "--profile=standin", "--accounts=300", "--seed=1", "--out=1", cwd=tmp_path
    )
    for layout in [2, 3, 4]:
        code = RUNTIMES / f"marrow-v{layout}.wasm"
        stepwise("migrate", "--snapshot", layout - 1, "--code", code, "--out", layout, cwd=tmp_path)
    code = RUNTIMES / "marrow-jobs.wasm"
    report = json.loads(
        attempt("--json", "rehearse", "--snapshot=4", "--code", code, "--rate=5", cwd=tmp_path).stdout
    )
    [problem] = report["problems"]
    assert "scheduled calls that fail" in problem and "`treasury` does not exist" in problem
    assert report["offline_root_matches"] and report["scheduled"]["calls"] > 30
