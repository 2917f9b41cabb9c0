"""Marrow's calls, as JSON text. An amount counts the currency's smallest unit.

Without a currency a call means the original one, and is valid under every version of the ledger.
"""

import json


def open_account(account: str) -> str:
    """Creates an empty account that the signer owns."""
    return _call("open", {"account": account}, None)


def transfer(sender: str, receiver: str, amount: int, currency: str | None = None) -> str:
    """Moves money. The sender's owner signs."""
    return _call("transfer", {"from": sender, "to": receiver, "amount": digits(amount)}, currency)


def place_hold(account: str, hold: int, amount: int, memo: str = "", currency: str | None = None) -> str:
    """Takes money out of the balance and holds it."""
    fields = {"account": account, "hold": digits(hold), "amount": digits(amount), "memo": memo}
    return _call("place_hold", fields, currency)


def release_hold(account: str, hold: int, currency: str | None = None) -> str:
    """Deletes a hold and returns its amount."""
    return _call("release_hold", {"account": account, "hold": digits(hold)}, currency)


def digits(number: int) -> str:
    """Writes an amount or a hold's id. It takes no float, since that may have been rounded."""
    if type(number) is not int:
        raise TypeError(f"expected an int, not the {type(number).__name__} {number!r}")
    if number < 0:
        raise ValueError(f"{number} is negative")
    return str(number)


def _call(name: str, fields: dict[str, str], currency: str | None) -> str:
    named = {} if currency is None else {"currency": currency}
    return json.dumps({name: fields | named}, ensure_ascii=False, separators=(",", ":"))
