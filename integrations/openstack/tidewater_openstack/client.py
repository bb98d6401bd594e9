"""A client of the controllers' HTTP API, over mutual TLS."""

import http.client
import json
import ssl
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from cryptography import x509

Json = dict[str, Any]

DEFAULT_PORT = 7400
CONNECT_SECONDS = 5
ANSWER_SECONDS = 40
# This outlasts an election, and ends before OpenStack's calls time out at 60 s.
PATIENCE_SECONDS = 45.0


class TidewaterError(Exception):
    """A request has not succeeded."""


class RefusedError(TidewaterError):
    """The request has changed nothing."""


class NotFoundError(RefusedError):
    """The request names a disk or a host that does not exist."""


class ConflictError(RefusedError):
    """The cluster's state does not allow the request."""


class UnavailableError(TidewaterError):
    """The request may or may not have taken effect."""


def identity(certificate: x509.Certificate) -> tuple[str, str]:
    """The role and the name in a certificate."""

    def field(oid: x509.ObjectIdentifier) -> str:
        return ",".join(str(it.value) for it in certificate.subject.get_attributes_for_oid(oid))

    return field(x509.NameOID.ORGANIZATIONAL_UNIT_NAME), field(x509.NameOID.COMMON_NAME)


class Client:
    """Tries each controller in turn, and makes each change at most once. Threads may share it."""

    def __init__(self, controllers: list[str], tls: str, role: str, name: str | None = None) -> None:
        """Fails unless the directory `tls` has a certificate with this role and, if given, this name."""
        if not controllers:
            raise TidewaterError("the configuration names none of Tidewater's controllers")
        self._controllers = [it.removeprefix("https://").rstrip("/") for it in controllers]
        self._preferred = 0
        self.tls = Path(tls)
        own_role, own_name = identity(x509.load_pem_x509_certificate((self.tls / "client-cert.pem").read_bytes()))
        if own_role != role or name not in (None, own_name):
            raise TidewaterError(
                f"{tls} has the certificate of {own_role} {own_name}. "
                f"Issue one with `tidewater tls issue --role {role} --name {name or own_name}`"
            )

    def disk(self, name: str) -> Json:
        return self.call("GET", f"disks/{name}")

    def hosts(self) -> Iterator[Json]:
        page = self.call("GET", "hosts")
        yield from page["items"]
        while page.get("next"):
            page = self.call("GET", "hosts", query={"after": page["next"]})
            yield from page["items"]

    def call(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        *,
        query: dict[str, str] | None = None,
        patience: float = PATIENCE_SECONDS,
        is_idempotent: bool = False,
    ) -> Any:
        """Tries every controller at least once, and goes on for `patience` seconds while the outcome is unknown."""
        target = f"{path}?{urlencode(query)}" if query else path
        headers = {} if method == "GET" or is_idempotent else {"Idempotency-Key": str(uuid.uuid4())}
        start = time.monotonic()
        while True:
            first = self._preferred
            for step in range(len(self._controllers)):
                index = (first + step) % len(self._controllers)
                try:
                    response, text = self._attempt(self._controllers[index], method, target, body, headers)
                except (OSError, http.client.HTTPException) as error:
                    problem = f"{self._controllers[index]}: {error}"
                    continue
                if response.status < 500:
                    self._preferred = index
                    return _result(response.status, text)
                problem = _message(text)
                if response.getheader("Tidewater-No-Retry"):
                    raise UnavailableError(problem)
            waited = time.monotonic() - start
            if waited >= patience:
                raise UnavailableError(problem)
            time.sleep(min(0.05 + waited / 4, 1))

    def _attempt(
        self, controller: str, method: str, target: str, body: Json | None, headers: dict[str, str]
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """Makes one try, and adds to `headers` what later tries must send."""
        connection = self._connect(controller)
        try:
            if "Tidewater-First-Mark" in headers:
                headers["Tidewater-Retry"] = "1"
            elif "Idempotency-Key" in headers:
                connection.request("GET", "/v1/registry/mark")
                response = connection.getresponse()
                mark = response.read()
                if response.status != 200:
                    return response, mark
                headers["Tidewater-First-Mark"] = mark.decode().strip()
            payload = None if body is None else json.dumps(body)
            connection.request(method, f"/v1/{target}", payload, {**headers, "Content-Type": "application/json"})
            response = connection.getresponse()
            return response, response.read()
        finally:
            connection.close()

    def _connect(self, controller: str) -> http.client.HTTPSConnection:
        # The files are read each time, so a renewed certificate needs no restart.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.tls / "ca-cert.pem")
        context.load_cert_chain(self.tls / "client-cert.pem", self.tls / "client-key.pem")
        # A controller is known by its role. An address would also match the agent on the same machine.
        context.check_hostname = False
        has_port = controller.rpartition(":")[2].isdigit()
        address = controller if has_port else f"{controller}:{DEFAULT_PORT}"
        connection = http.client.HTTPSConnection(address, timeout=CONNECT_SECONDS, context=context)
        connection.auto_open = 0
        connection.connect()
        role, name = identity(x509.load_der_x509_certificate(connection.sock.getpeercert(binary_form=True) or b""))
        if role != "controller":
            connection.close()
            raise ConnectionError(f"the server is {role} {name}, and not a controller")
        connection.sock.settimeout(ANSWER_SECONDS)
        return connection


def _result(status: int, text: bytes) -> Any:
    if status == 200:
        return json.loads(text)
    raise {404: NotFoundError, 409: ConflictError}.get(status, RefusedError)(_message(text))


def _message(text: bytes) -> str:
    try:
        return str(json.loads(text)["message"])
    except (ValueError, KeyError, TypeError):
        return text.decode(errors="replace")
