"""A chain goes through every kind of call, motion and failure. Each block is then read through every route."""

import json
import time

from harness import PROGRAM, RUNTIMES, eventually, fetch, follower, running
from stepwise_client import Succeeded, calls
from story import ALL, API, Reader, Story, ask, read_blocks

PAYMENT = {"from": "ann", "to": "bob", "amount": "5"}
PRICE = {"currency": "USD", "amount": "4"}

# These take something, or speak Borsh. The follower and the snapshots use `/v1/sync`.
NOT_READS = {
    ("post", f"/v1/{route}")
    for route in [
        "briefing/module",
        "check",
        "governance",
        "keys",
        "node/leave",
        "recovery",
        "seals",
        "sync",
        "tip",
        "transactions",
        "witness",
    ]
}


def first_calls(net, hold):
    net.send(0, "open", "the account id is in use", account="bob")
    net.send(0, "transfer", **PAYMENT)
    net.send(1, "transfer", "the signer does not own", **PAYMENT)
    net.send(0, "transfer", "insufficient funds", **PAYMENT | {"amount": "999999999"})
    net.send(0, "transfer", "the account does not exist", **PAYMENT | {"from": "nobody"})
    net.send(0, "transfer", "the receiving account does not exist", **PAYMENT | {"to": "nobody"})
    for error in [None, "the hold id is in use"]:
        net.send(0, "place_hold", error, account="ann", hold=hold, amount="3", memo='"\n')
    for error in [None, "the hold does not exist"]:
        net.send(0, "release_hold", error, account="ann", hold=hold)


def a_cancelled_change(net, name):
    net.motion("roster", f"--add-operator={net.new_key(name)}", "--height=+10000")
    net.motion("cancel")


def members_and_terms(net):
    member, key = net.new_key("member"), net.new_key("key")
    net.motion("add-members", member)
    net.motion("member-keys", member, net.new_key("replacement"))
    net.motion("remove-members", member)
    for change in ["add", "revoke"]:
        net.run("keys", change, key, "--key=genesis/keys/0.key")
    net.motion("block-weight", 2 * net.run("upgrade", "status")["block_weight"])
    net.change("block-time", "250ms")
    net.change("capacity", 9000)


def an_upgrade_that_is_undone(net):
    net.enact("faulty/marrow-v2-trap-transfer", "--provisional", "--skip-trial", "--items-per-block=1")
    net.motion("pause")
    net.send(0, "transfer", "the runtime trapped", **PAYMENT)
    currency = {"currency": "EUR", "decimals": 2, "issuer": net.members[1]}
    net.failing_call("the upgrade is provisional", add_currency=currency)
    net.motion("pace", "--unlimited")
    net.motion("resume")
    net.await_phase("finished")
    net.change("return")
    net.await_phase("finished")


def a_correction(net):
    net.run("snapshot", "save", "--out=before")
    net.migrate("faulty/marrow-v2-wrong", "--skip-trial")
    net.motion("hold")
    net.run("snapshot", "save", "--out=now")
    code = RUNTIMES / "marrow-v2-correction.wasm"
    net.run("correction", "prepare", "--before=before", "--snapshot=now", "--code", code, "--out=calls")
    net.enact("marrow-v2-correction")
    for step in [["propose", "calls", ALL], ["stop", ALL], ["propose", "calls", ALL], ["send", "calls"]]:
        net.run("correction", *step)
    net.motion("lift")
    net.run("correction", "begin", ALL)


def currencies(net):
    net.enact("faulty/marrow-v2-mint", "--skip-trial")
    net.send(0, "transfer", "the call would create", **PAYMENT | {"amount": "4242"})
    net.migrate("marrow-v3")
    currency = {"currency": "USD", "decimals": 2, "issuer": net.members[1]}
    net.send(0, "add_currency", "only the operators", **currency)
    net.motion("call", json.dumps({"add_currency": currency}))
    net.failing_call("the currency code is in use", add_currency=currency | {"decimals": 3})
    net.send(1, "issue", currency="USD", to="bob", amount="100")
    net.send(0, "issue", "not the currency's issuer", currency="USD", to="bob", amount="1")
    net.send(1, "issue", "the currency does not exist", currency="YEN", to="bob", amount="1")
    net.send(0, "batch", transfers=[PAYMENT, PAYMENT])
    net.send(0, "batch", "insufficient funds", transfers=[PAYMENT, PAYMENT | {"currency": "USD"}])


def clearing(net):
    net.migrate("marrow-v4", "--provisional")
    net.motion("confirm")
    hold = {"account": "ann", "hold": "7", "to": "bob", "amount": "30"}
    net.send(0, "place_hold", **hold, reference="rent")
    net.send(1, "capture", "another reference", **hold, reference="other")
    net.send(1, "capture", "more than the hold", **hold | {"amount": "31"})
    net.send(0, "capture", "another payee", **hold | {"to": "ann"})
    net.send(1, "capture", **hold, reference="rent")
    net.send(0, "place_hold", **hold, price=PRICE)
    net.send(1, "capture", "can only be exchanged", **hold)
    net.send(1, "exchange", "another amount or price", **hold, price=PRICE | {"amount": "3"})
    net.send(1, "exchange", **hold, price=PRICE)
    net.send(1, "redeem", **PRICE | {"from": "bob"})
    net.send(1, "redeem", "insufficient funds", **PRICE | {"from": "bob", "amount": "999"})
    net.send(0, "place_hold", "the expiry has passed", **hold, expires_ms=1)
    net.send(0, "set_limit", "only the operators", account="ann", floor="1")

    def place_expiring_hold():
        lead[0] *= 2
        call = json.dumps({"place_hold": hold | {"expires_ms": int(1000 * (time.time() + lead[0]))}})
        return isinstance(net.client.settle(net.client.sign(net.keys[0], call)), Succeeded)

    lead = [1]
    eventually("a hold that expires", place_expiring_hold)
    query = {"hold": {"account": "ann", "hold": "7"}}
    net.motion("call", json.dumps({"set_limit": {"account": "ann", "floor": str(2**62)}}))
    eventually("its release", lambda: ask(f"{net.apis[0]}/v1/query", query)[1]["result"] is None)
    net.enact("marrow-v4.1")
    net.send(0, "transfer", "over the member's limit", **PAYMENT)


def jobs(net):
    net.migrate("marrow-jobs")
    for account in ["treasury", "spare"]:
        net.send(1, "open", account=account)
    net.send(1, "merge", account="spare", into="bob")
    net.send(1, "merge", "the treasury cannot be merged", account="treasury", into="bob")
    net.send(1, "pay_out", "only the operators", to="bob", amount="1")
    net.failing_call("insufficient funds", pay_out={"to": "bob", "amount": str(2**62)})


def test_every_block_can_be_read_through_every_route(tmp_path):
    with Story(tmp_path, accounts=500, block_time="200ms", options=["--protocol=2"]) as net:
        api = f"http://{follower(net, tmp_path / 'index')}"
        with running([PROGRAM, "node", "--home", tmp_path / "index", "--statements"], tmp_path / "index.log"):
            eventually("the follower", lambda: fetch(f"{api}/readyz"))
            for member, account in enumerate(["ann", "bob"]):
                net.send(member, "open", account=account)
            net.run("tx", "send", calls.transfer("DE77100000000000000000", "ann", 5000), "--key=genesis/keys")
            first_calls(net, "1")
            a_cancelled_change(net, "first")
            first_with_postings = net.change("protocol")
            first_calls(net, "2")
            a_cancelled_change(net, "second")
            for chapter in [
                members_and_terms,
                an_upgrade_that_is_undone,
                a_correction,
                currencies,
                clearing,
                jobs,
            ]:
                chapter(net)

            last, read = net.height(), Reader([net.apis[0], api])
            eventually("the index", lambda: fetch(f"{api}/v1/balance?account=ann&at={last}"))
            listed = {call["id"]: call for call in read_blocks(read, first_with_postings, last)}
            for transaction, outcome in net.ran:
                wanted, body = (
                    (outcome.height, getattr(outcome, "error", None)),
                    json.loads(transaction.to_json()),
                )
                for found in [listed[transaction.id], *read.each("/v1/outcome", body)]:
                    assert (found["height"], found.get("error")) == wanted
            # A node remembers only recent transactions by their id.
            net.send(0, "open", account="last")
            read.same(
                "/v1/transactions/{id}", "status", id=net.ran[-1][0].id, min_height=net.ran[-1][1].height
            )

            decided = read.same("/v1/upgrade", "sequence")
            actions = [
                read.same("/v1/decisions/{sequence}", sequence=it)["motion"]["action"]
                for it in range(decided)
            ]
            for action in actions:
                if isinstance(action, dict) and "upgrade" in action:
                    read.same("/v1/code/{hash}", hash=action["upgrade"]["code_hash"])
            for route in ["/v1/query", "/v1/proof"]:
                read.same(route, "result", {"account": {"account": "ann"}})
            read.same("/v1/members/{id}", "keys", id=net.members[0])
            read.same("/v1/payment-ids/{id}", "record", id="unused", member=net.members[0])
            read.same("/v1/governance/check", body={"call": "{}"})
            routes = {(method, route) for route, methods in API["paths"].items() for method in methods}
            for _, route in routes - read.used - NOT_READS:
                read.each(route, urls=net.apis[:1])

        schemas = API["components"]["schemas"]
        kinds = {(it.get("enum") or it["required"])[0] for it in schemas["Action"]["oneOf"]}
        assert {it if isinstance(it, str) else next(iter(it)) for it in actions} == kinds
        # No conversion of Marrow's moves money.
        origins = {call.get("origin") for call in listed.values()}
        assert origins == {None, *schemas["CallOrigin"]["enum"]} - {"conversion"}
        for log in [tmp_path / "index.log", *(home / "node.log" for home in net.homes)]:
            assert "halted" not in log.read_text() and "met a bug" not in log.read_text()
        log = net.homes[0] / "node.log"
        eventually("an old module's end", lambda: "freed a compiled module" in log.read_text())
