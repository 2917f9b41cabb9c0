"""Operators change the block time under checked load, while both clients use long-lived transactions."""

import json
import re
import signal
import subprocess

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
