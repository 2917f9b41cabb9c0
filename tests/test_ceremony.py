"""The genesis ceremony of docs/operate/deploy.md, and the privacy of its keys."""

import json
import os
import re
import shutil
from contextlib import ExitStack

import pytest
from harness import PROGRAM, RUNTIMES, attempt, eventually, fetch, own_ports, running, stepwise
from stepwise_client import Client, Tls

# The validators that really run. Sixty need a large machine.
RUNNING = int(os.environ.get("STEPWISE_TEST_VALIDATORS", "5"))


class Ceremony:
    """Each operator has a folder of their own. Only cards and the charter pass between them."""

    def __init__(self, folder, count):
        self.folder = folder
        self.operators = [folder / f"bank{index}" for index in range(count)]
        self.names = [f"Bänk {index} & Co." for index in range(count)]
        ports = own_ports(2 * count)
        self.apis = [f"127.0.0.1:{port}" for port in ports[count:]]
        self.cards = [folder / f"card{index}.json" for index in range(count)]
        self.run("genesis", "generate", "--profile=standin", "--accounts=200", "--seed=1", "--out=genesis")
        # As a spreadsheet saves it.
        (folder / "roster.txt").write_text("\ufeff" + "\r\n".join(self.names).upper() + "\r\n\r\n")
        for own, name, port, card in zip(self.operators, self.names, ports, self.cards):
            self.run("ceremony", "card", "--name", name, f"--address=127.0.0.1:{port}", "--out", own / "keys")
            shutil.copy(own / "keys/card.json", card)

    def run(self, *arguments):
        return stepwise(*arguments, cwd=self.folder)

    def refusal(self, *arguments):
        ended = attempt(*arguments, cwd=self.folder)
        assert ended.returncode == 3, ended.stderr
        return ended.stderr

    def assemble(self, cards, out="charter.json"):
        terms = [f"--block-time={1 + len(self.cards) // 30}s", "--notice-blocks=5"]
        return [
            "ceremony",
            "assemble",
            *cards,
            "--roster=roster.txt",
            "--genesis=genesis",
            "--out",
            out,
            *terms,
        ]

    def join(self, index, *options, charter="charter.json"):
        own = self.operators[index]
        places = ["--keys", own / "keys", "--home", own / "home", "--api", self.apis[index]]
        return ["ceremony", "join", charter, "--roster=roster.txt", *places, *options]


def test_sixty_operators_get_one_chain_id(tmp_path):
    ceremony = Ceremony(tmp_path, 60)
    chain = ceremony.run(*ceremony.assemble(ceremony.cards))["chain_id"]
    assert ceremony.run(*ceremony.assemble(ceremony.cards[::-1], "again.json"))["chain_id"] == chain
    (tmp_path / "roster.txt").write_text("\r\n".join(ceremony.names), encoding="utf-16")
    joined = [ceremony.run(*ceremony.join(index, "--chain-id", chain)) for index in range(60)]
    assert {report["chain_id"] for report in joined} == {chain}


def test_a_rebuilt_home_takes_the_token_that_its_followers_have(tmp_path):
    ceremony, tokens = Ceremony(tmp_path, 4), set()
    chain, home = ceremony.run(*ceremony.assemble(ceremony.cards))["chain_id"], ceremony.operators[0] / "home"
    for _ in range(2):
        ceremony.run(*ceremony.join(0, "--chain-id", chain))
        tokens.add((home / "api.token").read_text())
        shutil.rmtree(home)
    assert len(tokens) == 1


def test_bad_cards_and_charters_are_refused_with_the_cause(tmp_path):
    ceremony = Ceremony(tmp_path, 5)
    cards, assemble, refusal = ceremony.cards, ceremony.assemble, ceremony.refusal
    assert 'no card of "BÄNK 4 & CO."' in refusal(*assemble(cards[:4]))
    assert "two cards of Bänk 1" in refusal(*assemble([*cards, cards[1]]))
    (tmp_path / "edited.json").write_text(cards[0].read_text().replace("127.0.0.1", "127.0.0.2"))
    (tmp_path / "cut.json").write_text(cards[1].read_text()[:99])
    key = ceremony.operators[2] / "keys/operator/0.key"
    faults = refusal(*assemble(["edited.json", "cut.json", key, *cards[3:]]))
    assert (
        "edited.json: the card of Bänk 0 & Co. was changed" in faults and "cut.json is not a card" in faults
    )
    assert "0.key is not a card" in faults
    assert not (tmp_path / "charter.json").exists()

    # Whoever assembles puts a card of their own making under an operator's name.
    ceremony.run("ceremony", "card", "--name", ceremony.names[0], "--address=127.0.0.1:1", "--out=forged")
    ceremony.run(*assemble(["forged/card.json", *cards[1:]], "forged.json"))
    chain = ceremony.run(*assemble(cards))["chain_id"]
    assert attempt(*ceremony.join(1), cwd=tmp_path).returncode == 2, "nothing vouches for the accounts"
    assert "does not hold the card" in refusal(*ceremony.join(0, "--genesis=genesis", charter="forged.json"))
    assert f"not {chain}" in refusal(*ceremony.join(1, "--chain-id", chain, charter="forged.json"))
    ceremony.run("genesis", "generate", "--profile=standin", "--accounts=201", "--seed=1", "--out=other")
    assert "other accounts" in refusal(*ceremony.join(1, "--genesis=other"))
    assert not any((own / "home").exists() for own in ceremony.operators)

    before = key.read_text()
    again = attempt("ceremony", "card", "--name=X", "--address=x:1", "--out", key.parent.parent)
    assert again.returncode == 1 and "not empty" in again.stderr and key.read_text() == before


@pytest.mark.parametrize("count", [RUNNING])
def test_the_network_runs_upgrades_and_leaks_no_key(tmp_path, count):
    ceremony = Ceremony(tmp_path, count)
    chain = ceremony.run(*ceremony.assemble(ceremony.cards))["chain_id"]
    node, code = f"--node={ceremony.apis[0]}", RUNTIMES / "marrow-v2.wasm"
    with ExitStack() as nodes:
        for index in range(count):
            # Node 0 has no genesis folder, and fetches the accounts.
            ceremony.run(*ceremony.join(index, "--chain-id", chain, *["--genesis=genesis"] * (index > 0)))
        for index, own in enumerate(ceremony.operators):
            command = [PROGRAM, "node", "--home", own / "home", "--threads=1", "--api-open"]
            environment = os.environ | ({"STEPWISE_LOG": "trace"} if index == 0 else {})
            nodes.enter_context(running(command, own / "log", env=environment))
        eventually("every node", lambda: all(fetch(f"http://{api}/readyz") for api in ceremony.apis))

        ceremony.run("upgrade", "propose", "--code", code, "--height=+30", "--out=proposal.json", node)
        signers = ceremony.operators[: count * 2 // 3 + 1]
        for own in signers:
            ceremony.run(
                "upgrade", "approve", "proposal.json", "--key", own / "keys/operator", "--out", own / "yes"
            )
        ceremony.run("upgrade", "submit", *(own / "yes" for own in signers), node)
        ceremony.run("upgrade", "upload", "--code", code, node)
        status = f"http://{ceremony.apis[0]}/v1/status"
        eventually("the migration", lambda: '"finished"' in (fetch(status) or ""))
        assert json.loads(fetch(status))["chain_id"] == chain
        assert json.loads(fetch(status))["node"]["name"] == ceremony.names[0]
        names = ceremony.operators[1] / "home/names.toml"
        written = names.read_text()
        names.unlink()
        ceremony.run("node", "names", "--home", names.parent, "--charter=charter.json")
        assert names.read_text() == written
        ceremony.run("snapshot", "save", node, "--chain-id", chain, "--out=snapshot")
        for route in ["metrics", "v1/status", "v1/genesis", "v1/upgrade"]:
            (tmp_path / route.replace("/", "-")).write_text(fetch(f"http://{ceremony.apis[0]}/{route}"))

    key_files = [path for own in ceremony.operators for path in own.rglob("*.key")]
    assert len(key_files) == 3 * count and {path.stat().st_mode & 0o777 for path in key_files} == {0o600}
    secrets = {
        bytes.fromhex(text) for path in key_files for text in re.findall("[0-9a-f]{64}", path.read_text())
    }
    forms = [form for it in secrets for form in (it, it.hex().encode(), str(list(it))[1:-1].encode())]
    contents = ((path, path.read_bytes()) for path in tmp_path.rglob("*") if path.is_file())
    assert {path for path, content in contents if any(form in content for form in forms)} == set(key_files)


def test_a_network_gets_tls_and_statements_with_no_edit_by_hand(tmp_path):
    ceremony, ports = Ceremony(tmp_path, 4), own_ports(6)
    chain = ceremony.run(*ceremony.assemble(ceremony.cards))["chain_id"]
    member = ceremony.run("keys", "show", "genesis/keys/0.key")["public"][0]
    certify = ["keys", "certify", "--authority=ca"]
    assert "--new-authority" in attempt(*certify, "--role=operator", "--out=x", cwd=tmp_path).stderr
    ceremony.run(*certify, "--new-authority", "--host=localhost,127.0.0.1", "--out=tls")
    for again in [["--new-authority", "--role=monitor", "--out=x"], ["--role=monitor", "--out=tls"]]:
        assert "is not empty" in attempt(*certify, *again, cwd=tmp_path).stderr
    operator = ceremony.run(*certify, "--role=operator", "--out=operator")
    bank = ceremony.run(*certify, "--member", member, "--out=bank")
    wrong = attempt(*ceremony.join(0, "--genesis=genesis", "--tls=bank"), cwd=tmp_path)
    assert "node.key" in wrong.stderr and not (ceremony.operators[0] / "home").exists()

    def run_as(files, *arguments):
        names = {"CA": "authority", "CERT": "certificate", "KEY": "key"}
        variables = {f"STEPWISE_TLS_{kind}": files[name] for kind, name in names.items()}
        return stepwise(*arguments, cwd=tmp_path, env=os.environ | variables)

    def start(home, api):
        nodes.enter_context(running([PROGRAM, "node", "--home", home, "--threads=1"], f"{home}.log"))
        return lambda: fetch(f"http://{api}/readyz")

    urls, api = [f"https://localhost:{port}" for port in ports], f"127.0.0.1:{ports[5]}"
    tls = [["--tls=tls", f"--tls-api=127.0.0.1:{port}"] for port in ports]
    with ExitStack() as nodes:
        for index in range(4):
            ceremony.run(*ceremony.join(index, "--genesis=genesis", *tls[index]))
        for is_ready in [start(own / "home", it) for own, it in zip(ceremony.operators, ceremony.apis)]:
            eventually("a validator", is_ready)
        follow = ["node", "follow", "--home=follower", "--upstream", urls[0], "--chain-id", chain]
        run_as(operator, *follow, "--statements", "--api", api, *tls[4])
        eventually("the follower", start(tmp_path / "follower", api))
        call = json.dumps({"open": {"account": "ours"}})
        sent = run_as(bank, "tx", "send", call, "--key=genesis/keys/0.key", "--node", urls[1])
        follower, height = f"--node={urls[4]}", sent["height"]
        eventually("the follower's block", lambda: run_as(operator, "status", follower)["height"] >= height)
        assert sent["id"] in json.dumps(
            run_as(bank, "payment", "--id", sent["id"], f"--to={height}", follower)
        )
        files = Tls(*(tmp_path / bank[name] for name in ["certificate", "key", "authority"]))
        assert Client(urls[:4], chain, tls=files, min_height=sent["height"]).account("ours").value
