"""One client in several forked processes."""

import multiprocessing
import os
import pickle
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3
from harness import HANG_SECONDS
from mock_client import connect, mock_nodes, payment
from stepwise_client import (
    Refused,
)

pytestmark = pytest.mark.offline

nodes = pytest.fixture(mock_nodes, name="nodes")


def test_a_forked_process_shares_no_connection_with_its_parent(nodes):
    node = nodes[0]
    node.keeps_alive = True
    client = connect([node], patience=HANG_SECONDS)
    client.account("ann")
    child = multiprocessing.get_context("fork").Process(target=client.account, args=["ann"])
    child.start()
    child.join(HANG_SECONDS)
    client.account("ann")
    assert (child.exitcode, node.connections) == (0, 2)


def test_a_forked_process_waits_for_no_lock_that_a_thread_of_its_parent_held(nodes):
    http = urllib3.PoolManager()
    client = connect(nodes, http=http)
    client.account("ann")
    with ThreadPoolExecutor(1) as thread:
        for lock in (http.pools.lock, client._nodes._lock):
            thread.submit(lock.acquire).result()
        child = multiprocessing.get_context("fork").Process(target=client.account, args=["ann"], daemon=True)
        child.start()
        child.join(HANG_SECONDS)
    assert child.exitcode == 0


def test_a_read_is_no_older_than_a_payment_that_a_forked_process_settled(nodes):
    client = connect(nodes)
    child = multiprocessing.get_context("fork").Process(target=client.settle, args=[payment()])
    child.start()
    child.join(HANG_SECONDS)
    assert (child.exitcode, client.height) == (0, 200)


def test_a_refusal_can_be_passed_between_processes():
    refusal = pickle.loads(pickle.dumps(Refused("kind", "why")))
    assert (refusal.type, refusal.detail, str(refusal)) == ("kind", "why", "kind: why")


def test_forked_processes_write_to_slots_of_their_own_whatever_their_ids(nodes, monkeypatch):
    client, parent = connect(nodes, min_height=7), os.getpid()
    monkeypatch.setattr(os, "getpid", lambda: parent + 2**16)
    child = multiprocessing.get_context("fork").Process(target=client._nodes.saw, args=[9])
    child.start()
    child.join(HANG_SECONDS)
    assert set(client._nodes._seen._slots) == {0, 7, 9}
