"""Members' keys and signed transactions."""

import hashlib
import json
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Protocol, Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

# A transaction that names no start can run no earlier than this many blocks before it expires.
WINDOW_BLOCKS = 100
MAX_LIFE_BLOCKS = 1_000_000
LIFETIME_BLOCKS = 50
MAX_CALL_BYTES = 128 << 10
MAX_PAYMENT_ID_BYTES = 64
# Starts a nonce that names its chain, member and start, as those of `stepwise tx send` do.
NONCE_MARK = bytes.fromhex("57e9315e")
# Starts the nonce of a payment id's only envelope.
ONLY_ENVELOPE = bytes.fromhex("00011d5e")


@dataclass(frozen=True)
class Transaction:
    """One payment. However often it is sent, it runs at most once. Bytes are in hex.

    `signer` is the member's id. `key` is the key that signed, if that is not the member's first.
    """

    chain_id: str
    signer: str
    expires: int
    nonce: str
    call: str
    signature: str
    starts: int | None = None
    key: str | None = None

    @property
    def id(self) -> str:
        """The name under which nodes and the feed report it."""
        return hashlib.sha256(self._signed_bytes()).hexdigest()

    @property
    def life(self) -> range:
        """The heights at which it may run."""
        first = self.expires - WINDOW_BLOCKS if self.starts is None else self.starts
        return range(max(first, 1), self.expires + 1)

    @property
    def names_start(self) -> bool:
        """Whether its nonce names its start. The supplied clients sign no other copy of such a payment."""
        return bytes.fromhex(self.nonce).startswith(_naming(self.chain_id, self.signer, self.starts))

    @property
    def is_signed(self) -> bool:
        """Whether the signature holds."""
        signer = Ed25519PublicKey.from_public_bytes(bytes.fromhex(self.key or self.signer))
        try:
            signer.verify(bytes.fromhex(self.signature), self._signed_bytes())
        except InvalidSignature:
            return False
        return True

    def to_json(self) -> str:
        """Gives the body that is sent. Store it before sending."""
        fields = ("signer", "starts", "expires", "nonce", "call", "signature", "key")
        return json.dumps({name: getattr(self, name) for name in fields if getattr(self, name) is not None})

    @classmethod
    def from_json(cls, text: str, chain_id: str) -> Self:
        """Reads what `to_json` or `stepwise tx sign` wrote.

        Raises ValueError unless it was signed for this chain: it would get the wrong id.
        """
        fields = json.loads(text)
        if "payment_id" in fields or "calls" in fields:
            raise ValueError(
                "this is an envelope; give its calls and its payment id to `pay`, or post it as it is"
            )
        transaction = cls(chain_id=bytes.fromhex(chain_id).hex(), **fields)
        if not transaction.is_signed:
            raise ValueError("the transaction is damaged, or was signed for another chain")
        return transaction

    def _signed_bytes(self) -> bytes:
        return (
            (b"stepwise-tx-v1" if self.starts is None else b"stepwise-tx-v2")
            + bytes.fromhex(self.chain_id + self.signer)
            + (b"" if self.starts is None else self.starts.to_bytes(8, "big"))
            + self.expires.to_bytes(8, "big")
            + bytes.fromhex(self.nonce)
            + self.call.encode()
        )


class PrivateKey(Protocol):
    """Whatever makes plain Ed25519 signatures."""

    def public_key(self) -> Ed25519PublicKey:
        """Gives the public half."""

    def sign(self, data: bytes) -> bytes:
        """Signs the bytes as they are."""


class Key:
    """A member's private key. `public` is its public half in hex.

    `member` is the id of the member that it signs for. By default the key is that member's first, and so its id.
    """

    def __init__(self, seed: bytes | PrivateKey, member: str | None = None) -> None:
        self._private: PrivateKey = (
            Ed25519PrivateKey.from_private_bytes(seed)
            if isinstance(seed, bytes | bytearray | memoryview)
            else seed
        )
        self.public = self._private.public_key().public_bytes_raw().hex()
        self.member = public_key(member or self.public)

    @classmethod
    def load(cls, path: str | Path, member: str | None = None) -> Self:
        """Reads a file that `stepwise keys new` wrote, or one that holds a PKCS#11 URI."""
        text = Path(path).read_text(encoding="utf-8-sig").strip()
        if text.startswith("pkcs11:"):
            from .hsm import TokenKey  # Its library is optional.

            return cls(TokenKey(text), member)
        return cls(bytes.fromhex(text), member)

    def sign(
        self,
        call: str,
        chain_id: str,
        expires: int,
        nonce: bytes | None = None,
        nonce_tag: bytes = b"",
        *,
        starts: int | None = None,
    ) -> Transaction:
        """Signs a call's JSON text, with no network. Unless it is given, the nonce is random up to `nonce_tag`.

        With `starts` it may run from that height on, and not only in its last 100 blocks. That needs protocol 4.
        """
        if starts is not None and not 0 <= expires - starts <= MAX_LIFE_BLOCKS:
            raise ValueError(f"the expiry must be from 0 to {MAX_LIFE_BLOCKS} blocks after the start")
        chain, binding = bytes.fromhex(chain_id), _naming(chain_id, self.member, starts)
        if nonce is None:
            nonce = (os.urandom(16) + nonce_tag)[-16:]
            if starts is not None:
                nonce = binding + nonce[len(binding) :]
        elif nonce.startswith(ONLY_ENVELOPE):
            raise ValueError(
                "the nonce is of a payment that has a payment id, so this would pay twice; use `pay`"
            )
        elif nonce[:4] == NONCE_MARK and nonce[:8] != binding:
            raise ValueError("the nonce was made for another chain, member or start, so this would pay twice")
        elif starts is not None and nonce[:8] != binding:
            raise ValueError(
                f"the nonce of a new long-lived payment must begin with {binding.hex()}, which names its start. To repeat"
                " one that has this nonce, settle or resign its stored copy: another nonce, or no start, would pay twice"
            )
        if len(chain) != 32 or len(nonce) != 16:
            raise ValueError("a chain id has 32 bytes, and a nonce 16")
        draft = Transaction(chain.hex(), self.member, expires, nonce.hex(), call, signature="", starts=starts)
        return self.resign(draft)

    def resign(self, transaction: Transaction) -> Transaction:
        """Puts this key's signature on a payment of its member. The id stays, so this can never pay twice."""
        if public_key(transaction.signer) != self.member:
            raise ValueError(f"the transaction is of the member {transaction.signer}, not {self.member}")
        signature = self._private.sign(transaction._signed_bytes()).hex()
        return replace(
            transaction, signature=signature, key=None if self.public == self.member else self.public
        )

    def sign_envelope(
        self, calls: Sequence[str], chain_id: str, expires: int, nonce: bytes, payment_id: str
    ) -> str:
        """Gives the body of `POST /v1/transactions` that has these calls under one signature. It needs protocol 6."""
        name = payment_id.encode()
        head = (
            bytes.fromhex(f"{chain_id}{self.member}{0:016x}{expires:016x}")
            + nonce
            + bytes([len(name)])
            + name
        )
        signature = self._private.sign(b"stepwise-tx-v3" + head + framed(calls)).hex()
        body = {"signer": self.member, "expires": expires, "nonce": nonce.hex(), "payment_id": payment_id}
        return json.dumps(body | {"calls": list(calls), "signature": signature, "key": self.public})

    def sign_keys(self, keys: Iterable[str], chain_id: str, sequence: int, branch: str | None) -> str:
        """Gives the body of `POST /v1/keys` that lets only these keys sign for the member."""
        listed = sorted({public_key(key) for key in keys})
        parts = [chain_id, self.member, f"{sequence:016x}", branch or "0" * 64, *listed]
        signature = self._private.sign(b"stepwise-keys-v1" + bytes.fromhex("".join(parts))).hex()
        change = {"to": {"member": self.member, "keys": listed}, "sequence": sequence, "branch": branch}
        return json.dumps(change | {"key": self.public, "signature": signature})


def framed(calls: Iterable[str]) -> bytes:
    """Gives calls as an envelope signs them, each after its length."""
    return b"".join(len(text).to_bytes(4, "big") + text for text in map(str.encode, calls))


def _naming(chain_id: str, member: str, starts: int | None) -> bytes:
    start = b"" if starts is None else starts.to_bytes(8, "big")
    return NONCE_MARK + hashlib.sha256(bytes.fromhex(chain_id + member) + start).digest()[:4]


def public_key(text: str) -> str:
    """Gives a key as nodes write it."""
    if len(key := bytes.fromhex(text)) != 32:
        raise ValueError("a public key has 64 hex digits")
    return key.hex()
