"""Members' keys and signed transactions."""

import hashlib
import json
import os
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

# A transaction that names no start can run no earlier than this many blocks before it expires.
WINDOW_BLOCKS = 100
MAX_LIFE_BLOCKS = 1_000_000


@dataclass(frozen=True)
class Transaction:
    """One payment. However often it is sent, it runs at most once. Bytes are in hex."""

    chain_id: str
    signer: str
    expires: int
    nonce: str
    call: str
    signature: str
    starts: int | None = None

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
    def is_signed(self) -> bool:
        """Whether the signature holds."""
        signer = Ed25519PublicKey.from_public_bytes(bytes.fromhex(self.signer))
        try:
            signer.verify(bytes.fromhex(self.signature), self._signed_bytes())
        except InvalidSignature:
            return False
        return True

    def to_json(self) -> str:
        """Gives the body that is sent. Store it before sending."""
        fields = ("signer", "starts", "expires", "nonce", "call", "signature")
        return json.dumps({name: getattr(self, name) for name in fields if getattr(self, name) is not None})

    @classmethod
    def from_json(cls, text: str, chain_id: str) -> Self:
        """Reads what `to_json` or `stepwise tx sign` wrote.

        Raises ValueError unless it was signed for this chain: it would get the wrong id.
        """
        transaction = cls(chain_id=bytes.fromhex(chain_id).hex(), **json.loads(text))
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


class Key:
    """A member's private key. `public` is its public half in hex."""

    def __init__(self, seed: bytes) -> None:
        self._private = Ed25519PrivateKey.from_private_bytes(seed)
        self.public = self._private.public_key().public_bytes_raw().hex()

    @classmethod
    def load(cls, path: str | Path) -> Self:
        """Reads a file that `stepwise keys new` wrote."""
        return cls(bytes.fromhex(Path(path).read_text(encoding="utf-8-sig")))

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
        nonce = (os.urandom(16) + nonce_tag)[-16:] if nonce is None else nonce
        chain = bytes.fromhex(chain_id)
        if len(chain) != 32 or len(nonce) != 16:
            raise ValueError("a chain id has 32 bytes, and a nonce 16")
        draft = Transaction(chain.hex(), self.public, expires, nonce.hex(), call, signature="", starts=starts)
        return replace(draft, signature=self._private.sign(draft._signed_bytes()).hex())
