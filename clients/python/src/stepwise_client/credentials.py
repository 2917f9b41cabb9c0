"""What a client shows to a node."""

import ssl
from dataclasses import dataclass
from pathlib import Path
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


def split_login(url: str) -> tuple[str, dict[str, str]]:
    """Gives a URL without its login, so that no error shows a token, and the headers that stand for that."""
    parsed = urllib3.util.parse_url(url)
    login = urllib3.make_headers(basic_auth=unquote(parsed.auth)) if parsed.auth else {}
    return parsed._replace(auth=None).url.rstrip("/"), login
