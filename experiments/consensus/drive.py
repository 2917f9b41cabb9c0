#!/usr/bin/env python3
"""Start N validator processes on loopback, apply one scenario, print a summary.

usage: drive.py NAME coded|plain N SCENARIO [BLOCKS] [OPTION=value ...]
Scenarios: steady, leader, one, all, wipe, old. Options are the node's environment variables.
"""

import collections
import itertools
import os
import shutil
import statistics as st
import subprocess
import sys
import time

name, mode, n, scenario = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
blocks = int(next((a for a in sys.argv[5:] if a.isdigit()), 10))
options = dict(a.split("=", 1) for a in sys.argv[5:] if "=" in a)
root, binary = f"runs/{name}", os.environ.get("BIN", "target/release/consensus-spike")
shutil.rmtree(root, ignore_errors=True)
os.makedirs(f"{root}/data")
if options.get("DISK") == "memory":  # only under isolated.sh, whose mounts end with it
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16g", "none", f"{root}/data"], check=True)
elif "DISK" in options:  # a size such as 2G: an ext4 of our own, since every node start calls syncfs
    image = f"{root}/image"
    for command in (
        ["fallocate", "-l", options["DISK"], image],
        ["mkfs.ext4", "-q", "-m0", "-N100000", "-Enodiscard", image],
        ["mount", "-o", "loop,noinit_itable", image, f"{root}/data"],
    ):
        subprocess.run(command, check=True)
    os.remove(image)
now = lambda: int(time.time() * 1000)
options["START_MS"] = str(now() + int(options.get("WARM_MS", 4000)))
deadline = time.time() + int(options.get("LIMIT_S", 240))
running: dict[int, subprocess.Popen[bytes]] = {}


def start(i, **extra):
    env = dict(os.environ, **options, N=str(n), INDEX=str(i), DIR=f"{root}/data/{i}", **extra)
    if i == 0:
        env["EXPORT_FLOOR"] = f"{root}/floor"
    with open(f"{root}/{i}.log", "a") as out, open(f"{root}/{i}.err", "a") as err:
        running[i] = subprocess.Popen([binary, mode], env=env, stdout=out, stderr=err)
    return now()


def kill(*which):
    for i in which:
        running[i].kill()
    for i in which:
        running.pop(i).wait()


def events(i, kind):
    with open(f"{root}/{i}.log") as f:
        rows = [line.split() for line in f if line.endswith("\n")]
    return [
        [int(r[0])] + [int(x) if x.isdigit() and len(x) < 20 else x for x in r[3:]]
        for r in rows
        if r[2] == kind
    ]


def until(test):
    while not (found := test()):
        if time.time() > deadline or any(p.poll() is not None for p in running.values()):
            raise TimeoutError
        time.sleep(0.05)
    return found


def reach(height, i=0):
    """Row: time, height, view, digest, released, led, cpu, rss, sent, connections, disk."""
    return until(lambda: [b for b in events(i, "block") if b[1] >= height])[0]


def first(i, kind, since, test=lambda e: True):
    return until(lambda: [e for e in events(i, kind) if e[0] >= since and test(e)])[0]


def comeback(i, t):
    since = lambda e: f"{(e[0] - t) / 1000:.2f} s"
    tip = events(0, "block")[-1][1]
    got = first(i, "block", t)
    print(
        f"  up {since(first(i, 'up', t))}; first block (height {got[1]}) {since(got)};",
        f"height {tip} {since(first(i, 'block', t, lambda b: b[1] >= tip))}",
    )
    fresh = events(0, "finalized")[-1][1]
    first(i, "vote", t, lambda v: v[2] == "finalize" and v[1] > fresh)
    print("  votes since restart:", [(v[1], v[2], since(v)) for v in events(i, "vote") if v[0] >= t][-4:])


try:
    for i in range(n):
        start(i)
    print(
        "  all up",
        (max(first(i, "up", 0)[0] for i in range(n)) - int(options["START_MS"])) / 1000,
        "s after the first slot",
    )
    if scenario == "steady":
        reach(blocks)
    elif scenario == "leader":
        # Round robin: view v is led by v mod n. Kill the next leader just after it voted,
        # and two neighbours that lead much later.
        view = reach(2)[2]
        victims = [(view + 1) % n] + ([(view + 6) % n, (view + 7) % n] if n > 12 else [])
        kill(*victims)
        print("  killed", victims, "after view", view)
        reach(blocks)
    elif scenario == "one":
        reach(2)
        time.sleep(4.5)  # with EXEC_MS=2000: between the notarize and the finalize vote
        victim = n - 1
        kill(victim)
        reach(2 + blocks)
        comeback(victim, start(victim))
    elif scenario == "all":
        for height, delay in ((2, 0.5), (4, 5.0), (6, 4.05)):
            reach(height)
            time.sleep(delay)
            kill(*list(running))
            tip, t = max(events(i, "block")[-1][1] for i in range(n)), now()
            for i in range(n):
                start(i)
            done = [reach(tip + 1, i)[0] for i in range(n)]
            print(
                f"  all killed {delay} s after height {tip}: next block on every node {(max(done) - t) / 1000:.2f} s later"
            )
        reach(8)
    elif scenario == "wipe":
        victim = n - 1
        reach(2)
        kill(victim)
        shutil.rmtree(f"{root}/data/{victim}")
        view = reach(4)[2]
        shutil.copy(f"{root}/floor", f"{root}/snapshot")
        reach(6)
        print(f"  empty disk, floor at height 4 (view {view}), abstain below view {view + 7}")
        comeback(victim, start(victim, FLOOR=f"{root}/snapshot", FIRST_VIEW=str(view + 7)))
    elif scenario == "old":
        # A disk from height 2 comes back after the peers have pruned what it lacks.
        victim, data = n - 1, f"{root}/data/{n - 1}"
        reach(2, victim)
        kill(victim)
        shutil.copytree(data, data + ".old")
        start(victim)
        reach(8, victim)
        kill(victim)
        shutil.rmtree(data)
        os.rename(data + ".old", data)
        gate = str(events(0, "block")[-1][2] + 6)
        t = start(victim, FIRST_VIEW=gate)
        view = reach(11)[2]
        print(
            "  without a floor: delivered",
            [b[1] for b in events(victim, "block") if b[0] >= t],
            "saw finalizations",
            [f[1] for f in events(victim, "finalized") if f[0] >= t],
        )
        kill(victim)
        shutil.copy(f"{root}/floor", f"{root}/snapshot")
        print(f"  with a floor at view {view}, abstain below view {gate}")
        comeback(victim, start(victim, FIRST_VIEW=gate, FLOOR=f"{root}/snapshot"))
    time.sleep(1)
except TimeoutError:
    print("  TIMED OUT, or a node exited")
finally:
    print("  exited early:", [i for i, p in running.items() if p.poll() is not None])
    kill(*list(running))
    print("  disk:", subprocess.getoutput(f"du -sh {root}/data").split()[0], " load:", os.getloadavg()[0])
    shutil.rmtree(f"{root}/data", ignore_errors=True)

digests, released = collections.defaultdict(set), {}
final, stored, rss, disk, cert = [], [], [], [], set()
# One list for followers and one for leaders.
cpu: list[list[int]] = [[], []]
sent: list[list[int]] = [[], []]
double = faults = 0
for i in range(n):
    rows = events(i, "block")
    finals: dict[int, int] = {}
    for t, view, size in events(i, "finalized"):
        finals.setdefault(view, t)
        cert.add(size)
    for b in rows:
        digests[b[1]].add(b[3])
        released[b[1]] = (b[2], b[4])
    for a, b in itertools.pairwise(rows):
        if b[1] == a[1] + 1 and b[1] >= 3 and b[6] >= a[6] and b[9] == a[9]:
            final += [finals[b[2]] - b[4]] if b[2] in finals else []
            stored.append(b[0] - b[4])
            cpu[b[5]].append(b[6] - a[6])
            sent[b[5]].append(b[8] - a[8])
            disk.append(b[10] - a[10])
    rss += [rows[-1][7] / 1024] if rows else []
    cast = collections.defaultdict(set)
    for _, view, kind, payload in events(i, "vote"):
        cast[view].add((kind, payload))
    for votes in cast.values():
        kinds = [k for k, _ in votes]
        double += len(kinds) != len(set(kinds)) or {"nullify", "finalize"} <= set(kinds)
    faults += len(events(i, "fault"))
med = lambda v, d=1: round(st.median(v) / d, 2) if v else None
p99 = lambda v: sorted(v)[int(len(v) * 0.99)] if v else None
order = [released[h] for h in sorted(released) if h > 0]
print(f"{name}: {mode} n={n} {scenario} heights={len(order)} samples={len(stored)} cert={sorted(cert)} B")
print(f"  finalized ms p50 {med(final)} p99 {p99(final)}; stored ms p50 {med(stored)} p99 {p99(stored)}")
print(
    f"  cpu ms leader {med(cpu[1])} follower {med(cpu[0])}; rss MiB p50 {med(rss)} max {max(rss, default=0):.0f}"
)
print(f"  sent MB leader {med(sent[1], 1e6)} follower {med(sent[0], 1e6)}; disk MB {med(disk, 1e6)}")
print("  view:gap", " ".join(f"{b[0]}:{(b[1] - a[1]) / 1000:.2f}" for a, b in itertools.pairwise(order)))
seen = events(0, "block")
print("  node 0 delivery gaps", " ".join(f"{(b[0] - a[0]) / 1000:.2f}" for a, b in itertools.pairwise(seen)))
print(f"  forks {sum(len(d) > 1 for d in digests.values())} double votes {double} fault reports {faults}")
