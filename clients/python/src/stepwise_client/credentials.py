"""What a client shows to a node."""

import os
import ssl
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import urllib3


@dataclass(frozen=True)
class Tls:
    """The PEM files for a node's TLS listener. Without `ca`, the system's authorities are trusted."""

    certificate: str | Path | None = None
    key: str | Path | None = None
    ca: str | Path | None = None

    def context(self) -> ssl.SSLContext:
        """Reads them."""
        context = ssl.create_default_context(cafile=self.ca)
        if self.certificate:
            context.load_cert_chain(self.certificate, self.key)
        return context


class TlsPool(urllib3.PoolManager):
    """Connections that show what the files hold now, so that a renewed certificate needs no restart."""

    def __init__(self, tls: Tls, **options: Any) -> None:
        self._tls = tls
        self._stamps = self._stamp()
        super().__init__(ssl_context=tls.context(), **options)

    def _stamp(self) -> list[tuple[int, int]]:
        files = filter(None, (self._tls.certificate, self._tls.key, self._tls.ca))
        return [(it.st_ino, it.st_ctime_ns) for it in map(os.stat, files)]

    def connection_from_host(self, *host: Any, **options: Any) -> urllib3.HTTPConnectionPool:
        # While the files are being replaced, one may be missing or not match, and the old ones serve.
        with suppress(OSError):
            if (stamps := self._stamp()) != self._stamps:
                self.connection_pool_kw["ssl_context"], self._stamps = self._tls.context(), stamps
                self.clear()
        return super().connection_from_host(*host, **options)


def split_login(url: str) -> tuple[str, dict[str, str]]:
    """Gives a URL without its login, so that no error shows a token, and the headers that stand for that."""
    parsed = urllib3.util.parse_url(url)
    login = urllib3.make_headers(basic_auth=unquote(parsed.auth)) if parsed.auth else {}
    return parsed._replace(auth=None).url.rstrip("/"), login
