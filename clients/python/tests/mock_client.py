"""A client of mock nodes, and a payment for it."""

from mock_chain import CHAIN_ID, MockNode
from stepwise_client import (
    Client,
    Key,
    calls,
)

KEY = Key(bytes(range(32)))
CHECK, SEND, QUERY = "POST /v1/check", "POST /v1/transactions", "POST /v1/query"


def mock_nodes(request):
    ran = {}
    nodes = [MockNode(ran) for _ in range(getattr(request, "param", 2))]
    yield nodes
    for node in nodes:
        node.close()


def connect(nodes, **options):
    return Client([node.url for node in nodes], CHAIN_ID, **options)


def payment(expires=250):
    return KEY.sign(calls.transfer("ann", "bob", 5), CHAIN_ID, expires)
