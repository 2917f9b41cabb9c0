"""Operators change the block time under checked load, while both clients use long-lived transactions."""

import json
import re
import signal
import subprocess
from dataclasses import replace

from harness import PROGRAM, RUNTIMES, Devnet, attempt, eventually
from stepwise_client import Client, Expired, Key, Succeeded, Transaction, calls


def test_the_block_time_changes_in_a_migration_and_no_payment_runs_twice(tmp_path):
    with Devnet(tmp_path, block_time="1s") as net:
        key, chain = min(tmp_path.glob("genesis/**/*.key")), net.run("status")["chain_id"]
        client = Client(net.apis, chain)
        stored = client.sign(Key.load(key), calls.open_account("offline"), life=3600)
        unsent = client.sign(Key.load(key), calls.open_account("never"), life=1)
        sending = ["tx", "send", calls.open_account("once"), f"--key={key}", f"--node={net.apis[0]}"]
        first = attempt(*sending, "--life=1h")
        assert first.returncode == 0, first.stderr
        repeat = re.search(r"\((--starts [^)]+)\)", first.stderr)[1].split()

        line = "--json load --dir net --snapshot genesis --rate 20 --duration 1h --record record.jsonl"
        with subprocess.Popen([PROGRAM, *line.split()], cwd=tmp_path, stdout=subprocess.PIPE) as load:
            try:
                eventually("the load", (tmp_path / "record.jsonl").exists)
                net.run(
                    "devnet",
                    "upgrade",
                    "--dir=net",
                    f"--code={RUNTIMES}/marrow-v2.wasm",
                    "--items-per-block=150",
                )
                change = [
                    "upgrade",
                    "block-time",
                    "300ms",
                    f"--key={tmp_path}/net/operators",
                    f"--node={net.apis[0]}",
                ]
                net.await_phase("migrating")
                height = net.run(*change, "--height=+12")["decision"]["motion"]["action"]["block_time"][
                    "height"
                ]
                status = net.await_phase("finished")
            finally:
                load.send_signal(signal.SIGINT)
            report = json.load(load.stdout)
        assert status["migration"]["finish_height"] > height
        assert (status["block_time_ms"], status["budget_ms"], report["budget_ms"]) == (300, 100, 100)
        assert [it for it in report["problems"] if it["check"] != "budget"] == []
        assert net.run("upgrade", "status")["notice_blocks"] == 17
        net.run("verify", "--snapshot=genesis")

        net.status_when("an ordinary life", lambda status: status["height"] > stored.starts + 110)
        ran = client.settle(stored)
        assert isinstance(ran, Succeeded) and client.settle(unsent) == Expired()
        (tmp_path / "stored.json").write_text(stored.to_json())
        assert net.run("tx", "send", "--signed=stored.json")["height"] == ran.height
        assert attempt(*sending, *repeat).stdout == first.stdout
        assert attempt(*sending, "--life=1h", *repeat).stdout == first.stdout
        assert attempt(*sending, *repeat[2:], "--timeout=1s").returncode == 4, (
            "it is another without its start"
        )

        life = [f"--starts={stored.starts}", f"--expires={stored.expires}", f"--nonce={stored.nonce}"]
        signed = net.run("tx", "sign", stored.call, f"--key={key}", f"--chain-id={chain}", *life)
        assert Transaction.from_json(json.dumps(signed), chain) == stored


def test_a_payment_that_is_signed_again_with_another_start_gets_the_first_outcome(tmp_path):
    with Devnet(tmp_path, block_time="200ms") as net:
        key = Key.load(min(tmp_path.glob("genesis/**/*.key")))
        client = Client(net.apis, net.run("status")["chain_id"])
        expires = client.status().height + 100
        ran = []
        for name, starts in [("short", [None, 0, 1]), ("long", [1, 0, None])]:
            payment = key.sign(calls.open_account(name), client.chain_id, expires)
            first, second, late = (key.resign(replace(payment, starts=it)) for it in starts)
            outcome = client.settle(first)
            assert isinstance(outcome, Succeeded) and client.settle(second) == outcome
            ran.append((late, outcome))
        net.status_when("the expiry", lambda status: status["height"] > expires)
        for late, outcome in ran:
            (tmp_path / "late.json").write_text(late.to_json())
            assert net.run("tx", "send", "--signed=late.json")["height"] == outcome.height
            assert client.settle(late) == outcome
