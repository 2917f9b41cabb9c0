"""A client of Stepwise's HTTP API, with the calls and queries of Marrow's ledger."""

from . import calls
from .answers import Account, FeedCall, FeedPage, Funds, Hold, Posting, Read, Status
from .client import Client
from .credentials import Tls
from .files import read_payments
from .outcomes import Expired, Failed, Outcome, Paid, Rejected, Succeeded, Unknown
from .problems import OtherHistory, Pruned, Refused, Unavailable
from .signing import Key, Transaction
from .statements import Balances, Statement

__all__ = [
    "Account",
    "Balances",
    "Client",
    "Expired",
    "Failed",
    "FeedCall",
    "FeedPage",
    "Funds",
    "Hold",
    "Key",
    "OtherHistory",
    "Outcome",
    "Paid",
    "Posting",
    "Pruned",
    "Read",
    "Refused",
    "Rejected",
    "Statement",
    "Status",
    "Succeeded",
    "Tls",
    "Transaction",
    "Unavailable",
    "Unknown",
    "calls",
    "read_payments",
]
