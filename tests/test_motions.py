"""Operators who come late, repeat themselves or ask a node that lags or lies, under each protocol from 2 on."""

import hashlib
import itertools
import json
import os
import pty
import subprocess
import time

import pytest
from harness import (
    HANG_SECONDS,
    PROGRAM,
    ROOT,
    RUNTIMES,
    attempt,
    eventually,
    fetch,
    follower,
    frozen,
    own_ports,
    running,
    stepwise,
)
from operators import Operators
from scripted_nodes import cut_off, get, lying, moment, replaying, scripted

ALL = "--key=net/operators"
V2 = f"--code={RUNTIMES}/marrow-v2.wasm"


@pytest.fixture(scope="module", params=[4, 3, 2], ids="protocol-{}".format)
def net(request, tmp_path_factory):
    with Operators(tmp_path_factory.mktemp("motions"), request.param) as network:
        assert network.chain()["protocol"] == request.param
        yield network


def test_a_motion_that_is_void_for_good_says_so(net):
    net.run("upgrade", "add-members", net.new_key(), "--out=void.json")
    motion = net.run("upgrade", "add-members", net.new_key(), "--out=short.json")
    motion["expires"] = net.chain()["height"] + 30
    (net.folder / "short.json").write_text(json.dumps(motion))
    net.run("upgrade", "approve", "short.json", ALL)
    net.reach(motion["expires"])
    ended = net.upgrade("approve", "void.json", ALL)
    assert ended.returncode == 3 and "is void" in ended.stderr, ended.stderr


def test_operators_who_each_give_a_relative_height_join_and_the_late_one_starts_nothing(net):
    assert net.each("propose", V2, "--height=+5000") == [0] * 4
    chain = net.chain()
    assert chain["pending"] and not chain["motions"]
    assert net.each("cancel") == [0] * 4
    chain = net.chain()
    assert not chain["pending"] and not chain["motions"]


def test_a_late_repeat_of_a_relative_height_signs_nothing(net):
    changes = {"upgrade": ["propose", V2], "roster": ["roster", "--add-operator", net.new_key()]}
    if net.protocol < 4:
        changes["protocol"] = ["protocol"]
    for change in changes.values():
        net.run("upgrade", *change, "--height=+5000", ALL)

    def is_late(view):
        view["height"] += 3000

    def is_late_and_busy(view):
        is_late(view)
        view["decisions"] = []

    for forge, change in itertools.product([is_late, is_late_and_busy], changes.values()):
        with lying(net, forge) as late:
            ended = net.upgrade(*change, "--height=+5000", ALL, "--timeout=60s", nodes=late)
        assert ended.returncode == 0 and "decided already" in ended.stderr, ended.stderr
    for kind, change in reversed(changes.items()):
        ended = net.upgrade(*change, "--height=+50000", ALL)
        assert ended.returncode == 1 and "cancel it first" in ended.stderr, ended.stderr
        net.run("upgrade", "cancel", f"--change={kind}", ALL)


def test_a_relative_height_joins_no_motion_from_before_a_cancellation(net):
    net.run("upgrade", "propose", V2, "--height=+5000", ALL)
    later = net.chain()["height"] + 4000
    for key in (0, 1):
        net.run("upgrade", "propose", V2, f"--height={later}", f"--key=net/operators/{key}.key")
    net.run("upgrade", "cancel", ALL)
    assert net.run("upgrade", "propose", V2, "--height=+5000", "--key=net/operators/2.key")["approvals"] == 1
    assert net.each("propose", V2, "--height=+5000") == [0] * 4
    assert net.chain()["pending"]["terms"]["height"] > later
    net.run("upgrade", "cancel", ALL)


def test_a_relative_height_does_not_join_a_motion_for_a_much_earlier_one(net):
    net.run("upgrade", "propose", V2, "--height=+5000", "--key=net/operators/0.key")
    ended = net.upgrade("propose", V2, "--height=+50000", ALL)
    assert ended.returncode == 1 and "differs only in its height" in ended.stderr, ended.stderr


def test_cancellations_reach_their_own_target_and_a_repeat_no_other(net):
    net.run("upgrade", "roster", "--height=+5000", "--add-operator", net.new_key(), ALL)
    for _ in range(2):
        net.run("upgrade", "propose", V2, "--height=9000", ALL)
        assert net.each("cancel") == [1] * 4 and not net.chain()["motions"]
        assert net.each("cancel", "--change=upgrade") == [0] * 4
        assert net.each("cancel") == [1] * 4
        chain = net.chain()
        assert not chain["pending"] and not chain["motions"] and not chain["roster_change"]["ending"]
    net.run("upgrade", "propose", V2, "--height=9000", ALL)
    net.run("upgrade", "cancel", "--change=roster", ALL)
    chain = net.chain()
    assert chain["pending"] and chain["roster_change"]["ending"] == "cancelled"
    net.run("upgrade", "cancel", "--change=upgrade", ALL)


def test_a_cancellation_that_names_no_kind_never_takes_a_later_change_for_the_upgrade(net):
    net.run("upgrade", "propose", V2, "--height=9000", ALL)
    net.run("upgrade", "roster", "--height=+10000", "--add-operator", net.new_key(), ALL)
    for kind in ["upgrade", "roster"]:
        ended = net.upgrade("cancel", ALL)
        assert (ended.returncode, "--change" in ended.stderr) == (1, True), ended.stdout + ended.stderr
        assert not net.chain()["roster_change"]["ending"]
        net.run("upgrade", "cancel", f"--change={kind}", ALL)


def test_no_cancellation_is_drafted_that_is_void_already(tmp_path):
    with Operators(tmp_path, 2) as net:
        net.run("upgrade", "propose", V2, "--height=9000", ALL)
        net.run("upgrade", "roster", "--height=8000", "--add-operator", net.new_key(), ALL)
        eventually("adverts", lambda: not net.chain()["lacking_newest_protocol"])
        net.run("upgrade", "protocol", "--height=7000", ALL)
        net.run("upgrade", "cancel", "--change=upgrade", ALL)
        ended = net.upgrade("cancel", "--change=roster", "--out=cancel.json")
        assert ended.returncode == 3 and "Cancel that first" in ended.stderr, ended.stdout + ended.stderr
        for change in ["protocol", "roster"]:
            net.run("upgrade", "cancel", f"--change={change}", ALL)
        assert net.chain()["roster_change"]["ending"] == "cancelled"


def test_a_node_that_is_behind_gives_no_verdict(net):
    with cut_off(net) as behind:
        both = f"{behind},{net.apis[0]}"
        net.run("upgrade", "hold", ALL)
        with cut_off(net) as holding:
            net.run("upgrade", "lift", ALL)
            assert net.upgrade("hold", ALL, "--timeout=2s", nodes=holding).returncode == 4
        assert net.upgrade("hold", ALL, "--trust-either", nodes=both).returncode == 0
        assert net.chain()["held_calls"]
    net.run("upgrade", "lift", ALL)
    net.run("upgrade", "propose", f"--code={RUNTIMES}/marrow-v2-padded.wasm", "--height=9000", ALL)
    with cut_off(net) as behind:
        net.run("upgrade", "cancel", ALL)
        net.run("upgrade", "propose", V2, "--height=9000", ALL)
        assert net.upgrade("upload", V2, "--timeout=2s", nodes=behind).returncode == 4
        assert net.upgrade("upload", V2, "--trust-either", nodes=f"{behind},{net.apis[0]}").returncode == 0
    net.run("upgrade", "cancel", ALL)


def test_a_node_that_is_catching_up_gives_no_verdict(net):
    before = moment(net)
    net.run("upgrade", "hold", "--out=replayed.json", ALL)
    moments = []
    while len(moments) < 8:
        moments.append(moment(net))
        net.reach(moments[-1]["/v1/upgrade"]["height"] + 1)
    net.run("upgrade", "lift", ALL)
    for command, first in [(["hold"], []), (["hold"], [before] * 4), (["approve", "replayed.json"], [])]:
        with replaying(first + moments) as behind:
            ended = net.upgrade(*command, ALL, "--timeout=3s", nodes=behind)
        assert ended.returncode == 4, ended.stdout + ended.stderr


def test_a_cancellation_waits_for_the_present_unless_it_names_its_change(net):
    net.run("upgrade", "propose", V2, "--height=9000", ALL)
    now = moment(net)
    late = now | {"/v1/upgrade": now["/v1/upgrade"] | {"height": net.chain()["pending"]["lock_height"] - 1}}
    for number, (shown, options, code) in enumerate(
        [(now, ["--timeout=3s"], 4), (now, ["--change=upgrade"], 0), (late, ["--timeout=3s"], 4)]
    ):
        with replaying([shown]) as node:
            ended = net.upgrade("cancel", *options, f"--out=cancel{number}.json", nodes=node)
        assert ended.returncode == code, ended.stderr
    net.run("upgrade", "cancel", ALL)


def test_a_node_whose_old_block_is_new_by_this_clock_gives_no_verdict(net):
    net.run("upgrade", "hold", ALL)
    old = moment(net)
    net.run("upgrade", "lift", ALL)

    def answer(path):
        """As a node that is cut off looks to an operator whose clock is slow."""
        if path not in old:
            return 503, None
        return 200, old[path] | {"time_ms": int(time.time() * 1000)}

    with scripted(answer) as behind:
        assert net.upgrade("hold", ALL, "--timeout=2s", nodes=behind).returncode == 4


def test_a_liar_cannot_lower_a_relative_height(net):
    net.reach(50)
    change = ["roster", "--add-operator", net.new_key(), "--height=+5000", "--out=lowered.json"]
    with lying(net, lambda view: view.update(height=view["height"] - 40), tip=0) as liar:
        ended = net.upgrade(
            *change, "--timeout=2s", nodes=f"{liar},{net.apis[0]},127.0.0.1:{own_ports(1)[0]}"
        )
        assert ended.returncode == 4, ended.stdout
        least = net.chain()["height"] + 5000
        motion = net.run("upgrade", *change, "--node", ",".join([liar, *net.apis[:2]]))
    assert motion["action"]["roster"]["height"] >= least


def test_neither_a_validator_nor_its_follower_gives_a_verdict_without_a_quorum(devnet):
    api, home = f"http://{follower(devnet, devnet.folder / 'follower')}", devnet.folder / "follower"

    def hold(node, *options):
        return attempt("upgrade", "hold", ALL, "--node", node, *options, cwd=devnet.folder).returncode

    with running([PROGRAM, "node", "--home", home], devnet.folder / "log"):
        eventually("the follower", lambda: fetch(f"{api}/readyz"))
        assert hold(api) == 0
        with frozen(devnet.pids[2]), frozen(devnet.pids[3]):
            assert [hold(node, "--timeout=2s") for node in (api, devnet.apis[0])] == [4, 4]


def test_a_chain_whose_stamps_differ_from_this_clock_still_gives_a_verdict(net):
    def answer(path):
        body = get(net, path)
        return (200, body | {"time_ms": 0} if path == "/v1/status" else body) if body else (503, None)

    net.run("upgrade", "hold", ALL)
    with scripted(answer) as node:
        assert "decided already" in net.upgrade("hold", ALL, nodes=node).stderr
    net.run("upgrade", "lift", ALL)


def test_one_lying_node_of_three_neither_fakes_a_decision_nor_stops_one(net):
    held = net.run("upgrade", "hold", ALL)["decision"]
    net.run("upgrade", "lift", ALL)

    def holds(view):
        view["decisions"].insert(0, held | {"number": view["sequence"]})
        view["sequence"] += 1

    lies = [
        {"change": holds},
        {"change": lambda view: view.update(height=view["height"] + 10**6)},
        {"change": lambda view: view.update(sequence=2**60)},
        {"change": lambda view: view.update(chain_id="ab" * 32)},
        {"refusal": "superseded"},
        {"refusal": "bad-message"},
        {},
    ]
    for lie in lies:
        with lying(net, **lie) as liar:
            ended = net.upgrade("hold", ALL, nodes=",".join([liar, *net.apis[:2]]))
        assert ended.returncode == 0 and net.chain()["held_calls"], (lie, ended.stderr)
        net.run("upgrade", "lift", ALL)


def test_one_lying_node_of_three_fakes_no_step_of_an_upgrade(net):
    net.run("upgrade", "propose", V2, "--height=9000", ALL)

    def is_ready(view):
        view["items"] = [{"account": "a0", "entry": None, "reason": "a lie"}]
        if view.get("pending"):
            view["pending"] |= {"stage": "ready", "ready": 4}

    with lying(net, is_ready) as liar:
        nodes = ",".join([liar, *net.apis[:2]])
        assert net.upgrade("ready", nodes=nodes).returncode == 3
        assert net.run("upgrade", "status", "--node", nodes)["pending"]["stage"] == "authorized"
        assert not net.run("upgrade", "parked", "--node", nodes)["items"]
        alone = ",".join([liar, *(f"127.0.0.1:{port}" for port in own_ports(2))])
        assert net.upgrade("upload", V2, "--timeout=2s", nodes=alone).returncode == 4
        assert net.upgrade("upload", V2, nodes=nodes).returncode == 0
        assert net.chain()["pending"]["stage"] != "authorized"
    with lying(net, lambda view: view.update(pending=None)) as liar:
        assert net.upgrade("cancel", ALL, nodes=",".join([liar, *net.apis[:2]])).returncode == 0
    assert not net.chain()["pending"]


def test_approvals_of_a_change_that_came_to_nothing_do_not_report_success(net):
    roster = ["upgrade", "roster", "--height=+5000", ALL, "--add-operator"]
    net.run(*roster, net.new_key(), "--out=replaced.json")
    net.run("upgrade", "cancel", ALL)
    net.run(*roster, net.new_key())
    ended = net.upgrade("approve", "replaced.json", ALL)
    assert ended.returncode == 3 and "not in force" in ended.stderr, ended.stderr
    net.run("upgrade", "cancel", ALL)

    motion = net.run("upgrade", "propose", V2, "--height=+60", "--out=lapsed.json", ALL)["decision"]["motion"]
    net.reach(motion["action"]["upgrade"]["height"])
    ended = net.upgrade("approve", "lapsed.json", ALL)
    assert ended.returncode == 3 and "lapsed" in ended.stderr, ended.stderr


@pytest.fixture
def old_net(tmp_path):
    with Operators(tmp_path, 2) as network:
        yield network


def take_protocol_3(net):
    net.run("upgrade", "protocol", "--version=3", "--height=+40", ALL)
    net.status_when("protocol 3", lambda status: status["protocol"] == 3)


def test_operators_on_both_sides_of_a_change_of_protocol_cancel_together(old_net):
    old_net.run("upgrade", "propose", V2, "--height=9000", ALL)
    old_net.run("upgrade", "cancel", "--key=net/operators/0.key")
    old_net.run("upgrade", "cancel", "--key=net/operators/1.key")
    take_protocol_3(old_net)
    old_net.run("upgrade", "cancel", "--change=upgrade", "--key=net/operators/2.key")
    assert not old_net.chain()["pending"]


def test_no_upgrade_is_drafted_before_protocol_3(old_net):
    propose = ["upgrade", "propose", V2, "--height=9000", ALL, "--node", old_net.apis[0]]
    ended = attempt(*propose, cwd=old_net.folder)
    assert ended.returncode == 1 and "upgrade protocol" in ended.stderr, ended.stderr
    take_protocol_3(old_net)
    assert stepwise(*propose, cwd=old_net.folder)["decision"]


def test_a_removal_that_an_addition_outdated_under_protocol_2_blocks_no_new_one(old_net):
    key = old_net.new_key()
    old_net.run("upgrade", "add-members", key, ALL)
    old_net.run("upgrade", "remove-members", key, "--key=net/operators/0.key")
    old_net.run("upgrade", "add-members", key, old_net.new_key(), ALL)
    take_protocol_3(old_net)
    assert old_net.run("upgrade", "remove-members", key, ALL)["decision"]


def test_a_removal_is_joined_although_the_listed_decisions_are_all_later(net):
    key = net.new_key()
    net.run("upgrade", "add-members", key, ALL)
    net.run("upgrade", "remove-members", key, "--key=net/operators/1.key")
    for _ in range(9):
        net.run("upgrade", "hold", ALL)
        net.run("upgrade", "lift", ALL)
    net.run("upgrade", "remove-members", key, "--key=net/operators/2.key")
    assert net.run("upgrade", "remove-members", key, "--key=net/operators/3.key")["decision"]


def test_a_removal_is_safe_to_repeat_although_the_listed_decisions_are_all_later(net):
    key = net.new_key()
    net.run("upgrade", "add-members", key, ALL)
    assert net.each("remove-members", key) == [0] * 4
    decided = net.run("upgrade", "remove-members", key, ALL)
    for _ in range(9):
        net.run("upgrade", "hold", ALL)
        net.run("upgrade", "lift", ALL)
    assert net.run("upgrade", "remove-members", key, ALL) == decided


def test_approvals_of_a_hold_that_has_been_lifted_do_not_report_success(net):
    net.run("upgrade", "hold", "--out=hold.json", ALL)
    net.run("upgrade", "lift", ALL)
    ended = net.upgrade("approve", "hold.json", ALL)
    assert ended.returncode == 3 and "undone" in ended.stderr, ended.stderr


def test_a_mistyped_key_is_not_removed(net):
    ended = net.upgrade("remove-members", net.new_key(), ALL)
    assert ended.returncode == 1 and "is not a member" in ended.stderr, ended.stderr


def test_a_module_whose_totals_nothing_checks_is_not_proposed(net):
    ended = net.upgrade("propose", f"--code={ROOT}/runtimes/released/marrow-v2.wasm", "--height=9000", ALL)
    assert ended.returncode == 1 and "stepwise-buckets" in ended.stderr, ended.stderr


def authorize_unchecked_module(net, height):
    """Protocol 2 takes it, but no command since 0.5.0 drafts its motion."""
    module, path = ROOT / "runtimes/released/marrow-v2.wasm", net.folder / "unchecked.json"
    proposal = net.run("upgrade", "propose", V2, f"--height={height}", "--out", path)
    proposal["action"]["upgrade"]["code_hash"] = hashlib.sha256(module.read_bytes()).hexdigest()
    path.write_text(json.dumps(proposal))
    assert net.unguarded("upgrade", "approve", path, ALL).returncode == 0
    net.run("upgrade", "upload", "--code", module)


def test_a_hold_on_one_kind_is_refused_if_the_code_could_hide_it_in_a_batch(net):
    if net.protocol > 2:
        net.run("upgrade", "hold", "--kind=transfer", ALL)
        net.run("upgrade", "lift", ALL)
        return
    authorize_unchecked_module(net, net.chain()["height"] + 80)
    net.await_phase("finished")
    ended = net.upgrade("hold", "--kind=transfer", ALL)
    assert ended.returncode == 1 and "inside a batch" in ended.stderr, ended.stderr


def test_code_that_could_hide_a_held_call_is_not_enacted_under_a_hold_on_one_kind(old_net):
    old_net.run("upgrade", "hold", "--kind=transfer", ALL)
    authorize_unchecked_module(old_net, 9000)

    def reports():
        validators = old_net.chain()["pending"]["validators"]
        return all(it["ready"] or it["obstacle"] for it in validators) and validators

    assert all("inside a batch" in (it["obstacle"] or "") for it in eventually("the reports", reports))
    old_net.run("upgrade", "lift", ALL)
    old_net.run("upgrade", "ready", "--wait")
    ended = old_net.upgrade("hold", "--kind=transfer", ALL)
    assert ended.returncode == 1 and "inside a batch" in ended.stderr, ended.stderr
    old_net.run("upgrade", "hold", ALL)


def test_an_earlier_draft_of_a_call_that_has_run_in_another_spacing_runs_nothing(tmp_path):
    with Operators(tmp_path, 4) as net:
        for module in ["marrow-v2", "marrow-v3"]:
            net.reach(net.lock_in(f"--code={RUNTIMES}/{module}.wasm"))
            net.await_phase("finished")
        call = {"add_currency": {"currency": "USD", "decimals": 2, "issuer": net.new_key()}}
        net.run("upgrade", "call", json.dumps(call, separators=",:"), "--out=twin.json")
        decision = net.run("upgrade", "call", json.dumps(call), ALL)["decision"]
        assert net.run("upgrade", "approve", "twin.json", ALL)["decision"] == decision
        assert net.chain()["sequence"] == decision["number"] + 1


def test_a_call_runs_once_however_often_it_is_asked_for_unless_the_operators_say_again(net):
    for module in ["marrow-v2", "marrow-v3"]:
        height = net.lock_in(f"--code={RUNTIMES}/{module}.wasm")
        net.reach(height)
        net.await_phase("finished")
    call = json.dumps({"add_currency": {"currency": "USD", "decimals": 2, "issuer": net.new_key()}})
    assert net.each("call", call) == [0, 0, 0, 1]
    number = net.chain()["sequence"] - 1
    assert f"--again-after {number}" in net.upgrade("call", call, ALL).stderr
    respaced = json.dumps(json.loads(call), separators=",:", sort_keys=True)
    assert f"--again-after {number}" in net.upgrade("call", respaced, ALL).stderr
    for other in (number - 1, number + 1, 2**64 - 1):
        ended = net.upgrade("call", call, f"--again-after={other}", ALL)
        assert ended.returncode == 1 and "has not run this call" in ended.stderr, ended.stderr
    chain = net.chain()
    assert (chain["sequence"], chain["motions"]) == (number + 1, [])
    # The currency exists, so the second run fails.
    assert net.upgrade("call", call, f"--again-after={number}", ALL).returncode == 3
    assert net.chain()["sequence"] == number + 2


def test_an_operator_with_eight_open_motions_keeps_no_other_approval_back(net):
    for weight in range(8):
        net.run("upgrade", "call", json.dumps({"open": weight}), "--key=net/operators/0.key")
    assert net.run("upgrade", "hold", ALL, "--timeout=60s")["decision"]


@pytest.mark.parametrize("protocol", [4, 2])
def test_a_correction_runs_only_under_the_hold_of_its_snapshot(tmp_path, protocol):
    with Operators(tmp_path, protocol) as net:
        right = f"--code={RUNTIMES}/marrow-v2-correction.wasm"

        def correction(*arguments, nodes=net.apis[0]):
            return net.attempt("correction", *arguments, nodes=nodes)

        def prepare(name):
            net.run("snapshot", "save", f"--out={name}-state")
            net.run(
                "correction", "prepare", "--before=genesis", f"--snapshot={name}-state", right, "--out", name
            )

        for code in (f"--code={RUNTIMES}/faulty/marrow-v2-wrong.wasm", right):
            net.reach(net.lock_in("--skip-trial", code))
            net.await_phase("finished")
        prepare("unheld")
        net.run("upgrade", "hold", ALL)
        prepare("lifted")
        net.run("correction", "propose", "lifted", "--key=net/operators/0.key")
        net.run("upgrade", "lift", ALL)
        net.run("upgrade", "hold", ALL)
        for name in ("unheld", "lifted"):
            ended = correction("propose", name, ALL)
            assert ended.returncode == 1 and "could overwrite" in ended.stderr, ended.stderr

        prepare("held")
        if protocol == 2:
            ended = attempt("correction", "propose", "held", ALL, "--node", net.apis[0], cwd=tmp_path)
            assert ended.returncode == 1 and "upgrade protocol" in ended.stderr, ended.stderr
        assert net.run("correction", "propose", "held", ALL)["decision"]
        ended = net.upgrade("lift", ALL)
        assert ended.returncode == 1 and "runs under the hold" in ended.stderr, ended.stderr
        net.run("correction", "stop", ALL)
        net.run("upgrade", "lift", ALL)
        assert correction("propose", "held", ALL).returncode == 1
        # The operators sign it all the same.
        terms = net.chain()["correction"]["terms"]
        draft = net.run("upgrade", "hold", "--out=unchecked")
        (tmp_path / "unchecked").write_text(json.dumps(draft | {"action": {"correct": terms}}))
        approve = net.unguarded if protocol == 2 else net.attempt
        assert approve("upgrade", "approve", "unchecked", ALL).returncode == 0
        assert correction("send", "held").returncode == 3
        net.run("upgrade", "hold", ALL)
        ended = correction("send", "held")
        assert ended.returncode == 3 and "have been able to run" in ended.stderr, ended.stderr
        assert net.chain()["correction"]["next"] == 0

        def has_finished(view):
            view["correction"]["next"] = view["correction"]["terms"]["calls"]

        prepare("again")
        with lying(net, has_finished) as liar:
            ended = correction("send", "again", nodes=",".join([liar, *net.apis[:2]]))
        progress = net.chain()["correction"]
        assert ended.returncode == 0 and progress["next"] == progress["terms"]["calls"], ended.stderr

        page = net.run("feed", "--from=1")
        if protocol == 4:
            listed = [(it["origin"], it["status"], "postings" in it) for it in page["calls"]]
            assert listed == [("correction", "succeeded", True)] * progress["terms"]["calls"]
            return
        # A copy of the ledger that read on would lack what the correction changed.
        ended = attempt("--json", "feed", "--from", page["next"], "--node", net.apis[0])
        assert json.loads(ended.stdout)["type"] == "urn:stepwise:corrected"
        later = net.run("feed", "--from", page["next"], "--past-corrections")
        assert later["complete_height"] > page["complete_height"]


@pytest.fixture
def proposal(tmp_path):
    stepwise("keys", "new", "--out=keys", cwd=tmp_path)
    motion = {"chain_id": "ab" * 32, "sequence": 0, "expires": 9, "action": "pause"}
    (tmp_path / "motion.json").write_text(json.dumps(motion))
    return [PROGRAM, "upgrade", "approve", "motion.json", "--key=keys", "--out=signed.json"]


def test_somebody_at_a_terminal_is_asked_although_the_input_is_a_pipe(tmp_path, proposal):
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"n\n")
    # `setsid --ctty` makes its input the controlling terminal.
    command = ["setsid", "--ctty", "--wait", "sh", "-c", 'echo y | "$@"', "sh", *proposal]
    ended = subprocess.run(
        command, cwd=tmp_path, stdin=terminal, stderr=terminal, timeout=HANG_SECONDS, check=False
    )
    assert ended.returncode == 1 and b"Sign this?" in os.read(keyboard, 4096)
    assert not (tmp_path / "signed.json").exists()
