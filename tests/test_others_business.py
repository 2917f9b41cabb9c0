"""Two chains differ only in other members' business, and a member cannot tell them apart."""

import json
import re

from access import PrivateNet
from harness import PROGRAM, ROOT, eventually, fetch, follower, own_ports, running
from stepwise_client import calls

# What depends on when a block was made, or names a block or a chain.
MOMENT = re.compile(r"(.*_)?(height|time|time_ms|hash|root|id)|expires|nonce|from|to|next")
# What the manual calls public, of which only the shape is compared.
PUBLIC = ["/v1/status", "/v1/blocks/{height}", "/v1/genesis", "/v1/tip"]


def lasting(value, is_shape=False):
    """Leaves out what differs between any two runs. A call is one text, so none of it is left out."""
    if isinstance(value, dict):
        return {key: lasting(it, is_shape) for key, it in value.items() if not MOMENT.fullmatch(key)}
    if is_shape:
        return None
    if isinstance(value, list):
        return [lasting(it) for it in value]
    return re.sub(r"[0-9a-f]{64,}", "HEX", value) if isinstance(value, str) else value


def answers(net, url, who, paid, other):
    """Asks every route about the bank's business, and about the rival's."""
    code = net.run("status")["code_hash"]
    subjects = [("ours", net.bank, paid), ("MRW", net.rival, other), ("spare", net.rival, other)]
    for route, methods in json.loads((ROOT / "docs/openapi.json").read_text())["paths"].items():
        for method, operation in methods.items():
            known = {it["name"] for it in operation.get("parameters", [])}
            for account, member, call in subjects:
                given = {"from": 1, "to": other["height"], "reference": account}
                given |= {} if (route, account) == ("/v1/feed", "ours") else {"account": account}
                query = "&".join(f"{name}={it}" for name, it in given.items() if name in known)
                named = member if "members" in route else call["id"]
                path = route.format(id=named, height=call["height"], hash=code, sequence=0)
                body = {"account": {"account": account}} if method == "post" else None
                answer = net.ask(who, f"{path}?{query}", body, url)
                content = answer.json() if "json" in answer.headers["Content-Type"] else len(answer.data)
                if route in PUBLIC:
                    assert "spare" not in json.dumps(content)
                    content = sorted(content)
                yield (method, route, account), (answer.status, lasting(content))


def views(folder, names, references):
    """The rival opens accounts with these `names`, and pays them in one batch with the bank."""
    folder.mkdir()
    with PrivateNet(folder, modules=["marrow-v2", "marrow-v3", "marrow-v4"]) as net:
        net.send("bank", {"open": {"account": "ours"}})
        for name in ["theirs", *names]:
            net.send("rival", {"open": {"account": name}})
        net.run("tx", "send", calls.transfer("DE77100000000000000000", "theirs", 100), "--key=genesis/keys")
        legs = [
            {"from": "theirs", "to": to, "amount": "5", "currency": "MRW", "reference": reference}
            for to, reference in zip(["ours", *names], ["ours", *references], strict=True)
        ]
        paid = net.send("rival", {"batch": {"transfers": legs}})
        other = net.send("rival", {"transfer": legs[-1]})
        home, (port,) = folder / "indexed", own_ports(1)
        api, url = follower(net, home), f"https://localhost:{port}"
        net.add_listener(home, port)
        with running([PROGRAM, "node", "--home", home, "--statements"], folder / "indexed.log"):
            eventually(
                "the index", lambda: fetch(f"http://{api}/v1/payments?reference=x&to={other['height']}")
            )
            return [dict(answers(net, url, who, paid, other)) for who in ["bank", "rival"]]


def test_a_members_answers_on_every_route_do_not_depend_on_others_business(tmp_path):
    bank, rival = views(tmp_path / "one", ["spare"], ["spare"])
    same_bank, other_rival = views(tmp_path / "two", ["MRW", "5", "third"], ["ours", "MRW", "ours"])
    for question, answer in bank.items():
        assert same_bank[question] == answer, question
    assert [len(bank["get", route, "ours"][1]["calls"]) for route in ["/v1/feed", "/v1/payments"]] == [3, 1]
    differing = {
        route for (method, route, account), it in rival.items() if other_rival[method, route, account] != it
    }
    assert differing >= {"/v1/query", "/v1/feed", "/v1/statement", "/v1/balance", "/v1/payments"}
