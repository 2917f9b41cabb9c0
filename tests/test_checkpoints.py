"""A client that has seen a block which the chain then loses."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
import urllib3
from harness import (
    HANG_SECONDS,
    PROGRAM,
    Devnet,
    attempt,
    eventually,
    fetch,
    follower,
    frozen,
    own_ports,
    running,
)
from stepwise_client import Client, Key, Succeeded, Unavailable, calls

ANN = json.dumps({"account": {"account": "ann"}})


def read(api, seen):
    return urllib3.request(
        "POST",
        f"{api}/v1/query",
        body=ANN,
        headers={"Stepwise-Seen": seen},
        timeout=HANG_SECONDS,
        retries=False,
    )


def test_a_client_that_holds_a_lost_block_stops_the_fork_from_being_served(empty_memory, devnet, monkeypatch):
    folder, apis, chain_id = devnet.folder, devnet.apis, devnet.run("status")["chain_id"]
    devnet.down()
    shutil.copytree(folder / "net", folder / "backup")
    devnet.up()
    start = devnet.run("status")["height"]
    devnet.status_when("blocks that no backup has voted for", lambda it: it["height"] > start + 3)
    bank = Client(apis, chain_id, timeout=HANG_SECONDS)
    opening = bank.sign(Key.load(folder / "net/keys/0.key"), calls.open_account("ann"))
    assert isinstance(bank.settle(opening), Succeeded) and bank.account("ann").value
    assert devnet.run("query", ANN, "--seen=seen", "--min-height", bank.height)["result"]
    cursor, block = bank.feed(1).next, bank.seen.rsplit("-", 1)[0]

    devnet.down()
    shutil.rmtree(folder / "net")
    (folder / "backup").rename(folder / "net")
    # Backups that are vouched for after a reboot fork the chain.
    monkeypatch.setenv("STEPWISE_MEMORY_DIR", empty_memory)
    devnet.up("--vouch")
    devnet.status_when("the fork to grow", lambda it: it["height"] > bank.height + 20)

    def ask(*command):
        return json.loads(attempt("--json", *command, "--node", apis[0], cwd=folder).stdout)

    assert ask("query", ANN, "--min-height", bank.height)["result"] is None, "a height alone shows nothing"
    other = "urn:stepwise:other-history"
    assert ask("feed", "--from", cursor)["type"] == read(apis[0], block).json()["type"] == other
    forged = read(apis[0], bank.seen[:-2] + ("00" if bank.seen[-2:] != "00" else "01"))
    # Validators that the node has not heard of may have made that seal, and no loss was accepted.
    assert forged.json()["type"] == other and "Stepwise-Seen" not in forged.headers
    for path in ("status", f"members/{opening.signer}", "upgrade"):
        for seen, status in [(block, 409), (str(10**9), 503)]:
            shown = {"headers": {"Stepwise-Seen": seen}, "timeout": HANG_SECONDS, "retries": False}
            assert urllib3.request("GET", f"{apis[0]}/v1/{path}", **shown).status == status

    proof = json.loads(fetch(f"{apis[0]}/v1/proof", ANN.encode()))
    own = {"header": proof["header"], "seal": proof["seal"]}
    assert json.loads(fetch(f"{apis[0]}/v1/seals", json.dumps(own).encode()))["relation"] in ("same", "ahead")
    own["header"]["height"] += 1000
    assert not fetch(f"{apis[0]}/v1/seals", json.dumps(own).encode()) and fetch(f"{apis[0]}/v1/status")

    assert ask("query", ANN, "--seen=seen")["type"] == other
    with pytest.raises(Unavailable):
        Client(apis[1:], chain_id, seen=bank.seen, timeout=2).account("ann")
    for api in apis:
        eventually("a halt", lambda api=api: json.loads(fetch(f"{api}/v1/node"))["condition"] == "halted")


def test_a_file_that_holds_no_checkpoint_is_left_alone(tmp_path):
    (key := tmp_path / "0.key").write_text("ab" * 32)
    ended = attempt("query", ANN, "--seen", key, "--node", f"127.0.0.1:{own_ports(1)[0]}")
    assert (ended.returncode, key.read_text()) == (2, "ab" * 32)


def test_a_validator_catches_up_after_a_short_pause_before_it_answers(devnet):
    # A pause that a busy machine makes long is noticed, so there are several.
    for _ in range(10):
        paused = devnet.status_when("the validator", bool, node=3)["height"]
        with ExitStack() as others:
            with frozen(devnet.pids[3]):
                time.sleep(0.5)  # The others may be that far ahead already.
                final = devnet.status_when("more blocks", lambda it, paused=paused: it["height"] > paused + 4)
                for pid in devnet.pids[:3]:
                    others.enter_context(frozen(pid))
            answer = fetch(f"{devnet.apis[3]}/v1/query", ANN.encode())
        assert not answer or json.loads(answer)["height"] >= final["height"]


def test_no_route_answers_from_before_a_pause(devnet):
    bank = Client(devnet.apis[:3], devnet.run("status")["chain_id"], timeout=HANG_SECONDS)
    key, api = Key.load(devnet.folder / "net/keys/0.key"), devnet.apis[3]
    devnet.status_when("the validator", bool, node=3)
    with ExitStack() as others:
        with frozen(devnet.pids[3]):
            time.sleep(0.5)  # A shorter pause is not noticed.
            opening = bank.sign(key, calls.open_account("ann"))
            assert isinstance(bank.settle(opening), Succeeded)
            for pid in devnet.pids[:3]:
                others.enter_context(frozen(pid))
                eventually("its stop", lambda pid=pid: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
        # No quorum can tell it what it has missed, so it must not even judge these bodies.
        asked = {f"transactions/{opening.id}": None} | dict.fromkeys(["check", "governance", "keys"], "{}")

        def assert_refused(route, body):
            method, url = "POST" if body else "GET", f"{api}/v1/{route}"
            answer = urllib3.request(method, url, body=body, timeout=HANG_SECONDS, retries=False)
            # Once it no longer serves at all, it reads a body before it refuses.
            assert answer.status == 503 or (body and not fetch(f"{api}/readyz")), (route, answer.data)

        with ThreadPoolExecutor(len(asked)) as clients:
            list(clients.map(assert_refused, asked, asked.values()))


def test_a_read_after_an_unnoticed_pause_is_right_for_the_height_that_it_names(devnet):
    bank = Client(devnet.apis[:3], devnet.run("status")["chain_id"], timeout=HANG_SECONDS)
    key = Key.load(devnet.folder / "net/keys/0.key")
    for account in ["ann", "bob", "cat", "dan", "eve"]:
        query, answers = json.dumps({"account": {"account": account}}).encode(), []
        with ThreadPoolExecutor() as beside:
            opening = beside.submit(bank.settle, bank.sign(key, calls.open_account(account)))
            while not opening.done():
                with frozen(devnet.pids[3]):
                    wait([opening], timeout=0.2)
                answers.append(fetch(f"{devnet.apis[3]}/v1/query", query))
        opened = opening.result().height
        fresh = eventually(
            "an answer", partial(fetch, f"{devnet.apis[3]}/v1/query?min_height={opened}", query)
        )
        assert json.loads(fresh)["result"]
        for answer in map(json.loads, filter(None, answers)):
            assert bool(answer["result"]) == (answer["height"] >= opened)


def test_a_paused_follower_takes_no_word_of_an_upstream_node_that_hears_no_quorum(devnet: Devnet) -> None:
    home = devnet.folder / "follower"
    query = f"http://{follower(devnet, home)}/v1/query"
    with (
        running([PROGRAM, "node", "--home", home], devnet.folder / "follower.log") as node,
        ExitStack() as others,
    ):
        eventually("an answer", lambda: fetch(query, ANN.encode()))
        for pid in devnet.pids[1:]:
            others.enter_context(frozen(pid))
            eventually("its stop", lambda pid=pid: "(stopped)" in Path(f"/proc/{pid}/status").read_text())
        with frozen(node.pid):
            eventually("its stop", lambda: "(stopped)" in Path(f"/proc/{node.pid}/status").read_text())
            time.sleep(0.5)  # A shorter pause is not noticed.
        assert not fetch(query, ANN.encode())
