"""Tells Tidewater when a guest's memory has passed to another QEMU.

A handover is written down before the memory leaves. It names the run and the successor of that moment, so it does
no harm if it comes late or twice. It is sent only once libvirt shows success, by whichever nova-compute runs then.
"""

import contextlib
import math
import time
from collections.abc import Callable, Iterator
from typing import Any

import libvirt
from nova import exception
from oslo_log import log

from .client import (
    PATIENCE_SECONDS,
    Client,
    ConflictError,
    NotFoundError,
    TidewaterError,
)
from .notes import Note, Notes

LOG = log.getLogger(__name__)
WATCH_SECONDS = 1
ENDING_POLL_SECONDS = 0.1


class Handovers:
    """The handovers of one host. A server is named by its UUID."""

    def __init__(self, client: Client, host: str, notes: Notes, connect: Callable[[], libvirt.virConnect]) -> None:
        self._client, self._host, self._notes, self._connect = client, host, notes, connect

    def before_migration(self, server: str, disks: list[str]) -> None:
        parts = []
        for name in disks:
            disk = self._held(name)
            if not disk.get("successor"):
                raise ConflictError(f"the volume {name} is not attached to the migration's destination")
            parts.append({"disk": name, "from": disk["holder"]["run"], "to": disk["successor"]["attachment"]})
        self._notes.write(server, Note.MIGRATING, parts)

    def before_save(self, server: str, disks: list[str]) -> None:
        self._notes.write(server, Note.ENDED, None)
        self._notes.write(server, Note.SAVED, {name: self._held(name)["holder"]["run"] for name in disks})

    def after_save(self, server: str) -> None:
        """Notes the names that the runs have now that they have ended. Those outlast a tool's look at a volume."""
        runs = self._notes.read(server, Note.SAVED) or {}
        # The memory has been saved, so this must not fail. The restore asks for any name that is missing.
        with contextlib.suppress(TidewaterError, OSError):
            self._notes.write(server, Note.ENDED, {run: self._ended_name(name, run, 0) for name, run in runs.items()})

    def has_saved_memory(self, server: str) -> bool:
        """Whether libvirt has saved memory of a server with volumes, which is not being destroyed."""
        domain = self._domain(server) if self._notes.read(server, Note.SAVED) else None
        return domain is not None and bool(domain.hasManagedSaveImage())

    @contextlib.contextmanager
    def starting(self, server: str, disks: list[str], patience: float = PATIENCE_SECONDS) -> Iterator[None]:
        """Surrounds the start of a QEMU, which restores the server's memory if libvirt has saved any."""
        domain = self._domain(server)
        if disks and domain is not None and domain.hasManagedSaveImage():
            runs, ended = (self._notes.read(server, it) or {} for it in (Note.SAVED, Note.ENDED))
            parts = [self._resume(it, runs.get(it), ended.get(runs.get(it)), patience) for it in disks]
            self._notes.write(server, Note.RESTORING, parts)
            yield
            # A handover uses the memory up, so it is only for a guest that runs.
            if self._is_due(server, Note.RESTORING):
                self.send(server, Note.RESTORING)
            return
        for name in disks:
            # A successor that a failure has left behind would keep the new QEMU out.
            if self._held(name).get("successor"):
                self._client.call("PUT", f"disks/{name}/attachments/{self._host}", query={"mode": "force"})
        yield

    def before_destruction(self, server: str) -> None:
        """Forgets the server, since the absence of its domain will no longer mean that it has migrated."""
        if self._is_due(server, Note.MIGRATING):
            with contextlib.suppress(ConflictError, NotFoundError):
                self.send(server, Note.MIGRATING)
        for note in set(Note) - {Note.ATTACHED}:
            self._notes.write(server, note, None)

    def send(self, server: str, note: Note, patience: float = math.inf) -> None:
        """Sends a handover that has been written down, unless that has been done."""
        parts = self._notes.read(server, note)
        if parts is None:
            return
        start = time.monotonic()
        try:
            self._client.call("POST", "handovers", {"disks": parts}, patience=patience)
        except (ConflictError, NotFoundError) as refusal:
            LOG.error("The server %s has lost its volumes, and needs a hard reboot: %s", server, refusal)
            self._notes.strike(server, note, parts)
            raise
        LOG.info("Handed the volumes of %s over in %.3f s", server, time.monotonic() - start)
        self._notes.strike(server, note, parts)

    def watch(self) -> None:
        """Sends the handovers that an earlier nova-compute has left. Its migrations may still be under way."""
        while True:
            for note in Note.MIGRATING, Note.RESTORING:
                for server in self._notes.servers(note):
                    try:
                        if self._is_due(server, note):
                            self.send(server, note, patience=0)
                    except Exception:
                        LOG.exception("Cannot hand the volumes of %s over", server)
            time.sleep(WATCH_SECONDS)

    def has_migrated(self, server: str) -> bool | None:
        """How a migration has ended according to libvirt, or None if that is not certain yet."""
        domain = self._domain(server)
        if domain is None:
            return True
        # In a migration that succeeds, the job lasts until the old QEMU has ended.
        is_idle = domain.isActive() and domain.jobInfo()[0] == libvirt.VIR_DOMAIN_JOB_NONE
        return False if is_idle and domain.isActive() else None

    def await_outcome(self, server: str) -> bool:
        """Whether a migration that libvirt no longer carries out has succeeded. This outlasts a restart of libvirtd."""
        while True:
            with contextlib.suppress(libvirt.libvirtError, exception.HypervisorUnavailable):
                if (has_migrated := self.has_migrated(server)) is not None:
                    return has_migrated
                state, reason = self._connect().lookupByUUIDString(server).state()
                if state == libvirt.VIR_DOMAIN_SHUTOFF:
                    if reason in (libvirt.VIR_DOMAIN_SHUTOFF_UNKNOWN, libvirt.VIR_DOMAIN_SHUTOFF_DAEMON):
                        raise TidewaterError(f"libvirt does not know whether the guest of {server} has migrated")
                    return reason == libvirt.VIR_DOMAIN_SHUTOFF_MIGRATED
            time.sleep(WATCH_SECONDS)

    def has_stayed(self, server: str) -> bool:
        """Whether the domain is here, running or not, and is not being migrated."""
        domain = self._domain(server)
        return domain is not None and (not domain.isActive() or self.has_migrated(server) is False)

    def _is_due(self, server: str, note: Note) -> bool:
        domain = self._domain(server)
        if note is Note.MIGRATING:
            # libvirt undefines the source only after a success, and then nothing can resume it.
            return domain is None
        return domain is not None and bool(domain.isActive()) and not domain.hasManagedSaveImage()

    def _domain(self, server: str) -> libvirt.virDomain | None:
        try:
            return self._connect().lookupByUUIDString(server)
        except libvirt.libvirtError as error:
            if error.get_error_code() != libvirt.VIR_ERR_NO_DOMAIN:
                raise
            return None

    def _held(self, name: str) -> dict[str, Any]:
        disk = self._client.disk(name)
        holder = (disk.get("holder") or {}).get("host", "no host")
        if holder != self._host:
            raise ConflictError(f"the volume {name} is held by {holder}, and not by {self._host}")
        return disk

    def _resume(self, name: str, run: str | None, ended: str | None, patience: float) -> dict[str, Any]:
        if run is None:
            raise TidewaterError(f"nothing shows that the saved memory matches the volume {name}. Reboot the server")
        ended = ended or self._ended_name(name, run, patience)
        # The run's own name makes the controller say why the memory is refused.
        query = {"mode": "successor"} | ({"ended_run": ended} if ended else {"resume": run})
        successor = self._client.call("PUT", f"disks/{name}/attachments/{self._host}", query=query, patience=patience)
        # A look may have had a later run. The holder gets no further one while it has this successor.
        holder = self._client.call("GET", f"disks/{name}", patience=patience).get("holder") or {}
        return {"disk": name, "from": holder.get("run", run), "to": successor["attachment"]}

    def _ended_name(self, name: str, run: str, patience: float) -> str | None:
        """The name that `run` has once it has ended. libvirt has ended QEMU with its save, so that memory is its last."""
        end = time.monotonic() + PATIENCE_SECONDS
        while True:
            holder = self._client.call("GET", f"disks/{name}", patience=patience).get("holder") or {}
            if holder.get("run") != run:
                return None
            if holder.get("process") is None or time.monotonic() > end:
                ended: str | None = holder.get("ended_run")
                return ended
            time.sleep(ENDING_POLL_SECONDS)
