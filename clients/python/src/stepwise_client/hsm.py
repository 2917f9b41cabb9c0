"""Ed25519 keys that stay in a hardware security module. It needs the extra `pkcs11`."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import unquote_to_bytes

import pkcs11
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

PIN_VARIABLE = "STEPWISE_PKCS11_PIN"
OF_TOKEN = ("token", "serial", "manufacturer", "model")
ATTRIBUTES = (*OF_TOKEN, "object", "id", "type", "module-path", "pin-source", "pin-value")

# Keys of one token share its session, which does one thing at a time.
_LOCK = threading.Lock()
_SESSIONS: dict[tuple[str, int, str], Any] = {}
# What a token says once it has restarted, failed over or ended a session.
DROPPED = (
    pkcs11.SessionHandleInvalid,
    pkcs11.SessionClosed,
    pkcs11.UserNotLoggedIn,
    pkcs11.DeviceError,
    pkcs11.DeviceRemoved,
    pkcs11.TokenNotPresent,
)


class TokenKey:
    """The private key that a PKCS#11 URI names. A forked process cannot use its parent's."""

    def __init__(self, uri: str) -> None:
        attributes = _parse(uri)
        text = {name: value.decode() for name, value in attributes.items() if name != "id"}
        if "module-path" not in text:
            raise ValueError("the URI needs the library's module-path")
        self._text, self._id = text, attributes.get("id")
        self._wrong_pin: str | None = None
        with _LOCK:
            self._private = self._find(pkcs11.ObjectClass.PRIVATE_KEY)
            point = self._find(pkcs11.ObjectClass.PUBLIC_KEY)[pkcs11.Attribute.EC_POINT]
        # Tokens give the 32 bytes either bare or as a DER string.
        bare = point if len(point) == 32 else point.removeprefix(b"\x04\x20")
        self._public = Ed25519PublicKey.from_public_bytes(bare)

    def public_key(self) -> Ed25519PublicKey:
        """Gives the public half."""
        return self._public

    def sign(self, data: bytes) -> bytes:
        """Has the token sign. Raises InvalidSignature if its two halves do not belong together."""
        with _LOCK:
            try:
                signature = bytes(self._private.sign(data, mechanism=pkcs11.Mechanism.EDDSA))
            except (*DROPPED, pkcs11.KeyHandleInvalid, pkcs11.ObjectHandleInvalid):
                self._private = self._find(pkcs11.ObjectClass.PRIVATE_KEY)
                signature = bytes(self._private.sign(data, mechanism=pkcs11.Mechanism.EDDSA))
        self._public.verify(signature, data)
        return signature

    def _find(self, kind: Any) -> Any:
        """Gives one half of the key. It logs in if the token has no session that works."""
        login = module, slot_id, pin = self._text["module-path"], _find_slot(self._text), _pin(self._text)
        name = kind, pkcs11.KeyType.EC_EDWARDS, self._text.get("object"), self._id
        if login in _SESSIONS:
            # A session that is logged out shows no private key.
            with suppress(*DROPPED, pkcs11.NoSuchKey):
                return _SESSIONS[login].get_key(*name)
            with suppress(*DROPPED):
                _SESSIONS.pop(login).close()
        if pin == self._wrong_pin:  # A few more tries would lock the token.
            raise pkcs11.PinIncorrect
        try:
            _SESSIONS[login] = _log_in(module, slot_id, pin)
        except pkcs11.PinIncorrect:
            self._wrong_pin = pin
            raise
        return _SESSIONS[login].get_key(*name)


def _parse(uri: str) -> dict[str, bytes]:
    """No error quotes the text, which may hold a PIN."""
    path, _, query = uri.removeprefix("pkcs11:").partition("?")
    parts = [part.partition("=") for part in path.split(";") + query.split("&") if part]
    attributes = {name: unquote_to_bytes(value) for name, _, value in parts if name in ATTRIBUTES}
    if len(attributes) != len(parts):
        raise ValueError(f"the URI may have only {', '.join(ATTRIBUTES)}, each once")
    return attributes


def _pin(text: dict[str, str]) -> str:
    if "pin-source" in text:
        return Path(text["pin-source"].removeprefix("file:")).read_text(encoding="utf-8-sig").rstrip("\r\n")
    if (pin := text.get("pin-value", os.environ.get(PIN_VARIABLE))) is None:
        raise ValueError(f"set {PIN_VARIABLE}, or name the PIN's file as the URI's pin-source")
    return pin


def _find_slot(text: dict[str, str]) -> int:
    """A wrong PIN counts against a token, so it is never tried on several."""
    slots = []
    for token in pkcs11.lib(text["module-path"]).get_tokens(token_flags=pkcs11.TokenFlag.TOKEN_INITIALIZED):
        facts = token.label, token.serial.decode().rstrip(), token.manufacturer_id, token.model
        if all(text.get(name, fact) == fact for name, fact in zip(OF_TOKEN, facts, strict=True)):
            slots.append(int(token.slot.slot_id))
    if len(slots) != 1:
        raise ValueError(f"the URI must match one, but matches {len(slots)} tokens")
    return slots[0]


def _log_in(module: str, slot_id: int, pin: str) -> Any:
    (slot,) = (slot for slot in pkcs11.lib(module).get_slots() if slot.slot_id == slot_id)
    return slot.get_token().open(user_pin=pin)
