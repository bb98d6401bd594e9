"""Shows Cinder's driver that a connector comes from the nova-compute of the host that it names.

Any tenant can send Cinder a connector, and Cinder does not tell its driver whether Nova's service token came with it.
So nova-compute signs the server's id with the key of its `nova` certificate. Cinder shows tenants no connectors.
"""

import contextlib
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa

from .client import Json, identity

FIELD = "tidewater_signature"


def sign(tls: Path, server: str) -> Json:
    """What nova-compute adds to its connector for `server`."""
    key: Any = serialization.load_pem_private_key((tls / "client-key.pem").read_bytes(), None)
    signature = key.sign(_statement(server), *_scheme(key.public_key()))
    return {FIELD: [(tls / "client-cert.pem").read_text(), signature.hex()]}


def is_signed(tls: Path, connector: Json, server: str) -> bool:
    """Whether the connector's host has made it for `server`."""
    for authority in x509.load_pem_x509_certificates((tls / "ca-cert.pem").read_bytes()):
        with contextlib.suppress(InvalidSignature, AttributeError, LookupError, TypeError, ValueError):
            text, signature = connector[FIELD]
            certificate = x509.load_pem_x509_certificate(text.encode())
            certificate.verify_directly_issued_by(authority)
            key: Any = certificate.public_key()
            key.verify(bytes.fromhex(signature), _statement(server), *_scheme(key))
            return identity(certificate) == ("nova", connector["host"])
    return False


def _statement(server: str) -> bytes:
    return f"Tidewater: Nova connects the volumes of {server} here".encode()


def _scheme(key: object) -> tuple[object, ...]:
    if isinstance(key, ec.EllipticCurvePublicKey):
        return (ec.ECDSA(hashes.SHA256()),)
    return (padding.PKCS1v15(), hashes.SHA256()) if isinstance(key, rsa.RSAPublicKey) else ()
