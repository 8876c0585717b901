"""Who may connect, by the certificates in the server's folder, and whose credential each one writes with."""
import hashlib
import socket
import sys
from dataclasses import dataclass
from pathlib import Path

from asyncua.crypto import cert_gen
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from . import _writes

CERTIFICATE_DAYS = 20 * 365
MOST_REJECTED = 100


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


@dataclass(frozen=True)
class Caller:
    name: str
    access: Path | None = None  # A client's folder. Without one, the caller only reads.
    credentials: tuple[bytes, ...] = ()  # With others in its folder, it is another caller.
    holders: tuple[str, ...] = ()  # Their names and rights, which a renewal keeps.
    objection: str = ""  # Why its folder won't do.

    @property
    def as_writer(self) -> tuple[object, ...]:
        """A connection follows a renewed credential by itself, and keeps its valves."""
        return self.access, self.holders


class Folder:
    def __init__(self, path: Path, served: Path) -> None:
        """Makes what the folder lacks. `served` is the server's own client's folder."""
        self._served = served
        self._checked: dict[Path, tuple[bool, Caller]] = {}
        self.key, self.certificate = path / "server.key", path / "server.der"
        self.trusted, self.rejected = path / "trusted", path / "rejected"
        for folder in path, self.trusted, self.rejected:
            folder.mkdir(0o700, parents=True, exist_ok=True)
        if not self.certificate.exists():
            self._make_certificate()
        self.callers: dict[bytes, Caller] = {}
        self._unreadable: set[Path] = set()
        self.read()

    def application_uri(self) -> str:
        names = x509.load_der_x509_certificate(self.certificate.read_bytes()).extensions.get_extension_for_class(
            x509.SubjectAlternativeName).value.get_values_for_type(x509.UniformResourceIdentifier)
        if not names:
            raise ValueError(f"{self.certificate} names no application URI")
        return str(names[0])

    def read(self) -> None:
        """Takes in what has been put into `trusted`, or taken out."""
        callers = {}
        for file in sorted(self.trusted.glob("*")) + sorted(self.trusted.glob("*/*")):
            if file.suffix.lower() not in (".der", ".pem", ".crt", ".cer") or file.name == "credential.pem":
                continue
            try:
                content = file.read_bytes()
                load = x509.load_pem_x509_certificate if b"-----BEGIN" in content else x509.load_der_x509_certificate
                own = [] if file.parent == self.trusted else sorted(file.parent.glob("**/credential.pem"))
                digests = tuple(hashlib.sha256(credential.read_bytes()).digest() for credential in own)
                callers[load(content).public_bytes(Encoding.DER)] = (
                    self._caller_in(file.parent, digests) if own else Caller(file.stem))
            except (OSError, ValueError) as error:
                if file not in self._unreadable:
                    say(f"{file} is ignored, since it can't be read as a certificate: {error}")
                self._unreadable.add(file)
        self.callers = callers

    def _caller_in(self, access: Path, digests: tuple[bytes, ...]) -> Caller:
        is_drill = any(access.glob("**/drill"))
        was_drill, caller = self._checked.get(access, (False, Caller("")))
        if (was_drill, caller.credentials) != (is_drill, digests) or caller.objection:
            try:
                caller = Caller(access.name, access, digests, tuple(_writes.holders(str(access), str(self._served))))
            except (ValueError, RuntimeError) as error:
                caller = Caller(access.name, access, digests, objection=str(error))
            self._checked[access] = is_drill, caller
        return caller

    def find(self, chain: bytes) -> Caller | None:
        """A caller may send its issuers' certificates after its own."""
        return next((caller for certificate, caller in self.callers.items() if chain.startswith(certificate)), None)

    def reject(self, chain: bytes) -> str:
        """Keeps the caller's certificate for the operator, and returns its SHA-1 thumbprint."""
        # A DER sequence of this size has its length in its third and fourth bytes.
        certificate = chain[:4 + int.from_bytes(chain[2:4], "big")]
        thumbprint = hashlib.sha1(certificate).hexdigest()
        file = self.rejected / f"{thumbprint}.der"
        if not file.exists():
            for old in sorted(self.rejected.iterdir(), key=lambda each: each.stat().st_mtime)[:1 - MOST_REJECTED]:
                old.unlink()
            file.write_bytes(certificate)
            say(f"a caller was turned away. If its thumbprint is your client's, move {file} to {self.trusted}")
        return thumbprint

    def _make_certificate(self) -> None:
        host = socket.gethostname()
        key = cert_gen.generate_private_key()
        names = [x509.UniformResourceIdentifier(f"urn:{host}:punctual"), x509.DNSName(host), x509.DNSName("localhost")]
        certificate = cert_gen.generate_self_signed_app_certificate(
            key, "Punctual", {"organizationName": "Punctual"}, names,
            [x509.ExtendedKeyUsageOID.SERVER_AUTH], CERTIFICATE_DAYS)
        self.key.touch(0o600)
        self.key.write_bytes(cert_gen.dump_private_key_as_pem(key))
        self.certificate.write_bytes(certificate.public_bytes(Encoding.DER))
