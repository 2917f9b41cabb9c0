"""A client of Stepwise's HTTP API, with the calls and queries of Marrow's ledger."""

from . import calls
from .answers import Account, FeedCall, FeedPage, Funds, Hold, Read, Status
from .client import Client
from .credentials import Tls
from .nodes import Pruned, Refused, Unavailable
from .outcomes import Expired, Failed, Outcome, Rejected, Succeeded, Unknown
from .signing import Key, Transaction

__all__ = [
    "Account",
    "Client",
    "Expired",
    "Failed",
    "FeedCall",
    "FeedPage",
    "Funds",
    "Hold",
    "Key",
    "Outcome",
    "Pruned",
    "Read",
    "Refused",
    "Rejected",
    "Status",
    "Succeeded",
    "Tls",
    "Transaction",
    "Unavailable",
    "Unknown",
    "calls",
]
