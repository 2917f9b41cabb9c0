"""A member's feed and mirror, while a wrong conversion gives its account to another and a correction gives it back."""

import pytest
from harness import HANG_SECONDS, RUNTIMES, attempt
from operators import Operators
from postgres import Postgres
from stepwise_client import Client, Refused, calls
from test_statements import GIANT, mirror, mirrored, new_mirror, saved

ALL = "--key=net/operators"
RIGHT = f"--code={RUNTIMES}/marrow-v2-correction.wasm"


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Operators(tmp_path_factory.mktemp("owners"), 6) as net, Postgres() as net.postgres:
        net.chain, net.indexed = net.run("status")["chain_id"], net.apis[0]
        net.client = Client(net.apis[:1], net.chain, timeout=HANG_SECONDS)

        def enact(code):
            net.reach(net.lock_in("--skip-trial", code))
            net.await_phase("finished")

        def send(call, key="genesis/keys"):
            return net.run("tx", "send", call, f"--key={key}")

        # The wrong conversion changes the owner of an odd balance.
        for number, account in enumerate(["even", "odd"]):
            send(calls.open_account(account), f"genesis/keys/{number}.key")
        send(calls.transfer(GIANT, "even", 101))
        net.early = send(calls.transfer("even", "odd", 1))
        net.bank = net.client.account("odd").value.owner
        saved(net, "genesis", "--owner", net.bank)
        net.database = new_mirror(net, "--balances=genesis.jsonl", "--owner", net.bank)

        net.run("snapshot", "save", "--out=before")
        enact(f"--code={RUNTIMES}/faulty/marrow-v2-wrong.wasm")
        net.end = send(calls.transfer("even", "odd", 50))["height"]
        net.stopped = mirror(net, net.database, "run", "--until", net.end)
        net.meanwhile = attempt("--json", "feed", "--from=1", "--owner", net.bank, "--node", net.apis[0])

        enact(RIGHT)
        net.run("upgrade", "hold", ALL)
        net.run("snapshot", "save", "--out=held")
        saved(net, "held", "--owner", net.bank)
        net.run("correction", "prepare", "--before=before", "--snapshot=held", RIGHT, "--out=correction")
        net.run("correction", "propose", "correction", ALL)
        net.run("correction", "send", "correction")
        net.end = net.run("snapshot", "save", "--out=end")["height"]
        yield net


def test_a_correction_stops_the_readers_of_the_member_whose_account_it_gives_back(net):
    ended = mirror(net, net.database, "run", "--until", net.end)
    assert ended.returncode == 1 and "wrong owner" in ended.stderr
    with pytest.raises(Refused, match="corrected"):
        net.client.feed(net.client.feed(1, owner=net.bank).next, owner=net.bank)
    assert net.client.feed(1, owner=net.new_key()).complete_height >= net.end

    later = new_mirror(net, "--balances=genesis.jsonl", "--owner", net.bank)
    balances = saved(net, "end", "--owner", net.bank)
    assert mirrored(net, later) == balances and balances["odd", "MRW", "available"] == 51


def test_a_correction_stops_a_new_mirror_whose_balances_have_the_wrong_owners(net):
    database = new_mirror(net, "--balances=held.jsonl", "--owner", net.bank)
    assert "wrong owner" in mirror(net, database, "run", "--until", net.end).stderr


def test_a_member_is_told_when_an_upgrade_gives_its_account_away(net):
    assert net.early["id"] in net.meanwhile.stdout
    assert net.stopped.returncode == 1 and "takes one from it" in net.stopped.stderr
