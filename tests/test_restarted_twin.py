"""Whatever a motion changes, in either direction, a node that ran through it answers as one that started afterwards."""

import json
from contextlib import ExitStack

from harness import PROGRAM, eventually, fetch, own_ports, running, stop
from stepwise_client import calls
from story import Story, ask

# The fields of `/v1/upgrade` that depend on the block, or on what peers have told the node so far.
MOMENTARY = ["height", "time_ms", "lacking_newest_protocol", "ended"]
# The fields of other routes that no block changes without a motion.
LASTING = {
    "/v1/status": ["block_time_ms", "budget_ms", "code_hash", "layout"],
    "/v1/node": ["block_time_ms", "validators"],
}


def conduct(net, url, signers):
    """What a node says of the terms, and what it would do with each signer's call."""
    height = net.height()
    chain = ask(f"{url}/v1/upgrade?min_height={height}")[1]
    found = {name: it for name, it in chain.items() if name not in MOMENTARY}
    for route, names in LASTING.items():
        answer = ask(url + route)[1]
        found |= {(route, name): answer[name] for name in names}
    for name, signer in signers.items():
        for currency in [None, "USD"]:
            call = {
                "call": calls.transfer("ann", "bob", 1, currency),
                "starts": height,
                "expires": height + 10_000,
            }
            status, answer = ask(f"{url}/v1/check", call | signer)
            found[name, currency] = status == 204 or answer["type"]
    return found


def test_a_running_validator_answers_as_a_restarted_one_after_each_change(tmp_path):
    with Story(tmp_path, block_time="200ms", validators=5, options=["--protocol=4"]) as net:
        member, key, operator = map(net.new_key, ["member", "key", "operator"])
        signers = {
            "founder": {"signer": net.members[0]},
            "new": {"signer": member},
            "key": {"signer": member, "key": key},
        }
        weight, seen = net.run("upgrade", "status")["block_weight"], [conduct(net, net.apis[1], signers)]
        leaver = json.loads((net.homes[4] / "genesis.json").read_text())["validators"][4]["identity"]
        address = f"127.0.0.1:{own_ports(1)[0]}"
        net.run("ceremony", "card", "--name=newcomer", f"--address={address}", "--out=card")
        joining = [
            "--home=newcomer",
            "--keys=card",
            f"--peers={net.homes[0]}/config.toml",
            f"--api=127.0.0.1:{own_ports(1)[0]}",
        ]
        net.run("node", "join", *joining, "--chain-id", net.run("status")["chain_id"])
        changes = [
            (net.change, "protocol"),
            (net.change, "block-time", "400ms"),
            (net.change, "block-time", "200ms"),
            (net.motion, "block-weight", 2 * weight),
            (net.motion, "block-weight", weight),
            (net.motion, "add-members", member),
            (net.motion, "member-keys", member, key),
            (net.motion, "member-keys", member, member),
            (net.motion, "remove-members", member),
            (net.motion, "hold"),
            (net.motion, "lift"),
            (net.change, "roster", f"--remove-validator={leaver}", f"--add-operator={operator}"),
            (net.change, "roster", "--add-validator=card/card.json", f"--remove-operator={operator}"),
            (net.migrate, "marrow-v2", "--provisional"),
            (net.change, "return"),
        ]
        with ExitStack() as nodes:

            def start(home):
                nodes.enter_context(running([PROGRAM, "node", "--home", home], tmp_path / f"{len(seen)}.log"))

            start(tmp_path / "newcomer")
            for make, *arguments in changes:
                make(*arguments)
                net.status_when("the sweep's end", lambda status: status["migration"]["phase"] != "migrating")
                seen.append(conduct(net, net.apis[1], signers))
                assert seen[-1] != seen[-2], arguments
                stop(net.homes[3])
                start(net.homes[3])
                eventually(
                    "its votes", lambda: json.loads(fetch(f"{net.apis[3]}/v1/node") or "{}").get("voting")
                )
                assert conduct(net, net.apis[3], signers) == seen[-1], arguments
