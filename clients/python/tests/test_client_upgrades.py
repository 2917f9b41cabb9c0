"""A bank pays and reconciles through two live upgrades, while a node is killed and another paused."""

import json
import os
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import HANG_SECONDS, RUNTIMES, Devnet, eventually, frozen
from stepwise_client import Client, Expired, Failed, Key, Rejected, Succeeded, Unknown, calls

# Its 3,000 holds make it a large account in the fold, so requests on it have to wait.
GIANT = "DE77100000000000000000"
PAYERS = [f"Zoë {number}" for number in range(4)]


class Bank:
    """Pays from several threads, and notes each payment's outcome."""

    def __init__(self, client, key):
        self.client, self.key = client, key
        self.outcomes = {}
        self.currencies = [None]
        self.closing = threading.Event()

    def pay(self, call):
        """Signs again only after Expired, as a bank may."""
        while True:
            transaction = self.client.sign(self.key, call)
            outcome = self.client.settle(transaction, never_sent=True, timeout=HANG_SECONDS)
            assert not isinstance(outcome, Unknown | Rejected), outcome
            self.outcomes[transaction.id] = outcome
            if outcome != Expired():
                return outcome

    def trade(self, account):
        chance, height, hold = random.Random(account), 0, 2**62
        while not self.closing.is_set():
            currency, hold = chance.choice(self.currencies), hold + 1
            receiver = chance.choice([GIANT, *PAYERS])
            assert isinstance(
                self.pay(calls.transfer(account, receiver, chance.randrange(99), currency)), Succeeded
            )
            placed = self.pay(calls.place_hold(account, hold, 7, "rent", currency))
            read = self.client.hold(account, hold)
            assert (read.value.amount, read.value.currency) == (7, currency or "MRW")
            assert read.height >= placed.height > height
            height = read.height
            assert self.client.account(GIANT).value
            if hold % 2:
                assert isinstance(self.pay(calls.release_hold(account, hold, currency)), Succeeded)
                assert self.client.hold(account, hold).value is None
            else:
                assert self.pay(calls.transfer(account, receiver, 2**62)).error == "insufficient funds"


class Books:
    """Balances and holds, kept from the feed alone."""

    def __init__(self, client):
        self.available, self.holds = balances(client), holds(client)
        self.cursor, self.ran = client.height + 1, []

    def catch_up(self, client):
        while True:
            page = client.feed(self.cursor, limit=3)
            for call in page.calls:
                self.ran.append(call)
                if call.succeeded:
                    self.apply(*next(iter(call.call.items())))
            self.cursor = page.next
            if page.caught_up:
                return

    def apply(self, name, fields):
        currency, amount = fields.get("currency", "MRW"), int(fields.get("amount", 0))
        if name in ("transfer", "issue"):
            self.available[fields["to"], currency] += amount
        if name == "transfer":
            self.available[fields["from"], currency] -= amount
        if name == "place_hold":
            self.available[fields["account"], currency] -= amount
            self.holds[fields["account"], int(fields["hold"])] = amount, currency
        if name == "release_hold":
            amount, currency = self.holds.pop((fields["account"], int(fields["hold"])))
            self.available[fields["account"], currency] += amount


def balances(client):
    found = Counter()
    for name in [GIANT, *PAYERS]:
        if account := client.account(name).value:
            found[name, "MRW"] = account.balance
            found.update({(name, code): funds.available for code, funds in account.currencies.items()})
    return found


def holds(client):
    present = [name for name in [GIANT, *PAYERS] if client.account(name).value]
    listed = [hold for name in present for hold in client.holds(name)]
    found = {(hold.account, hold.hold): (hold.amount, hold.currency) for hold in listed}
    assert len(found) == len(listed)
    return found


def upgrade_twice(devnet, bank, go_on):
    """Node 0 stays up for the operators. The bank does not know it, and loses nodes 1 and 2 in turn."""

    def upgrade(code, layout):
        devnet.lock_in(f"--code={RUNTIMES / code}", "--items-per-block=5")
        devnet.status_when(code, lambda status: status["layout"] == layout)

    def finish():
        assert bank.client.status().migration_phase == "migrating"
        devnet.run("devnet", "pace", "--dir=net")
        devnet.await_phase("finished")

    go_on()
    upgrade("marrow-v2.wasm", 2)
    os.kill(devnet.pids[1], signal.SIGKILL)
    go_on()
    usd = {"add_currency": {"currency": "USD", "decimals": 2, "issuer": bank.key.public}}
    devnet.run("devnet", "call", "--dir=net", json.dumps(usd))
    eventually("USD", lambda: bank.client.query({"currency": {"currency": "USD"}}).value)
    for payer in PAYERS:
        issue = {"issue": {"currency": "USD", "to": payer, "amount": str(2**100 + 1)}}
        assert isinstance(bank.pay(json.dumps(issue)), Succeeded)
    bank.currencies.append("USD")
    devnet.up()
    finish()
    upgrade("marrow-v3.wasm", 3)
    with frozen(devnet.pids[2]):
        go_on()
    finish()
    go_on()


# With only two nodes, the default would have a failed payment wait for the second.
@pytest.mark.parametrize(("nodes", "witnesses"), [(2, 1), (3, None)])
def test_every_payment_runs_once_through_two_upgrades_and_the_feed_reconciles(tmp_path, nodes, witnesses):
    with (
        Devnet(tmp_path, accounts=30_000) as devnet,
        ThreadPoolExecutor(len(PAYERS)) as pool,
    ):
        chain_id = devnet.run("status")["chain_id"]
        urls = devnet.apis[1 : 1 + nodes]
        client = Client(urls, chain_id, timeout=HANG_SECONDS, patience=2, witnesses=witnesses)
        owner = client.account(GIANT).value.owner
        keys = map(Key.load, (tmp_path / "net/keys").glob("*.key"))
        bank, books = Bank(client, next(key for key in keys if key.public == owner)), Books(client)
        assert len(books.holds) >= 3000
        for payer in PAYERS:
            bank.pay(calls.open_account(payer))
            bank.pay(calls.transfer(GIANT, payer, 1_000_000))
        traders = [pool.submit(bank.trade, payer) for payer in PAYERS]

        def go_on():
            """Lets more payments end, then resumes the feed as a new process would."""
            enough = len(bank.outcomes) + 16
            eventually("payments", lambda: len(bank.outcomes) >= enough or any(t.done() for t in traders))
            assert not [trader.result() for trader in traders if trader.done()]
            books.catch_up(Client(urls, chain_id, timeout=HANG_SECONDS, patience=2, trust_either=nodes == 2))

        try:
            upgrade_twice(devnet, bank, go_on)
        finally:
            bank.closing.set()
        for trader in traders:
            trader.result()

        # A stray copy of a payment could still run until it expires.
        last_chance = client.status().height + 50
        devnet.status_when("every expiry", lambda status: status["height"] >= last_chance)
        books.catch_up(Client(devnet.apis[:1], chain_id, timeout=HANG_SECONDS, min_height=last_chance))
        in_feed = [
            (call.id, Succeeded(call.height) if call.succeeded else Failed(call.height, call.error))
            for call in books.ran
            if call.signer
        ]
        assert Counter(in_feed) == Counter(paid for paid in bank.outcomes.items() if paid[1] != Expired())
        for api in devnet.apis:
            reader = Client([api], chain_id, timeout=HANG_SECONDS, min_height=last_chance)
            assert (balances(reader), holds(reader)) == (books.available, books.holds)
