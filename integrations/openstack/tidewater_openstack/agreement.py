"""Brings each disk into line with Cinder's record of its volume.

An operation is several calls, and Cinder tells its driver nothing once one of them has failed. So no operation undoes
its own steps. This loop mends whatever any of them has left, but it never fences a guest that runs.
"""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Iterator
from typing import NamedTuple

from cinder import coordination, exception, objects
from cinder.db import api as db
from cinder.volume import volume_types
from oslo_log import log

from . import connections, volume_type
from .client import (
    PATIENCE_SECONDS,
    Client,
    Json,
    NotFoundError,
    RefusedError,
    UnavailableError,
)

LOG = log.getLogger(__name__)
# The key in a volume's metadata for administrators which says that its disk may not have its type's settings.
# Its value is the id of a type once the disk has been given all of that type's.
UNSETTLED = "tidewater:unsettled"
# Cinder stores an operation's result just after the driver's call, so a difference must last this long.
GRACE_SECONDS = 4
# While Cinder waits to store a new attachment, it must outlast OpenStack's timeouts.
ATTACHING_GRACE_SECONDS = 180
# Each pass looks at the volumes that have changed, and at this many others. It is a judgement.
UNCHANGED_PER_PASS = 100
# In these states the driver itself may be at work, without the volume's lock.
BUSY = ("creating", "downloading", "deleting")


class Request(NamedTuple):
    """A change to a disk. The path is below the disk's own."""

    method: str
    path: str
    body: Json | None = None


def settings_of(type_id: str) -> volume_type.Settings:
    # libvirt cannot throttle a vhost-user disk, so Tidewater enforces the limits whatever their `consumer` is.
    qos = volume_types.get_volume_type_qos_specs(type_id)["qos_specs"] or {}
    try:
        return volume_type.parse(volume_types.get_volume_type_extra_specs(type_id), qos.get("specs", {}))
    except ValueError as error:
        raise exception.InvalidVolumeType(reason=str(error)) from error


def is_marked(volume: objects.Volume) -> bool:
    """Whether an operation may have left the disk with other settings than those of its volume's type."""
    return volume.admin_metadata.get(UNSETTLED, volume.volume_type_id) != volume.volume_type_id


def configuring(disk: Json, settings: volume_type.Settings) -> list[Request]:
    """What gives a disk these settings. Only the standby can be refused, so it comes first, and in one request."""
    return [*_protecting(disk, settings.standby), Request("POST", "limits", settings.limits)]


def _protecting(disk: Json, wanted: str | None) -> list[Request]:
    present = (disk.get("standby") or {}).get("mode")
    if wanted == present:
        return []
    if wanted is None:
        return [Request("DELETE", "standby")]
    return [Request("PUT" if present else "POST", "standby", {"sync": wanted == "sync"})]


def detaching(disk: Json, records: list[objects.VolumeAttachment]) -> list[Request]:
    """What removes the attachments and the label that Cinder does not bear out. Tidewater refuses to detach a guest."""
    known, attached = connections.hosts(records), disk.get("attached", [])
    strays = [it for it in (*reversed(attached), *disk.get("fenced", [])) if it not in known]
    requests = [Request("DELETE", f"attachments/{host}") for host in strays]
    if disk.get("vm") and all(it.instance_uuid != disk["vm"] for it in records):
        requests.append(Request("PUT", "vm", {"vm": None}))
    return requests


class Agreement:
    """Looks after the volumes of one back end."""

    def __init__(self, client: Client, host: str) -> None:
        self._client, self._host = client, host
        self._pass = threading.Lock()
        # For each volume, what was to be mended at the last look, and since when.
        self._differing: dict[str, tuple[list[Request], float]] = {}
        # For each volume that agreed, when it had last changed. The one that was looked at longest ago is first.
        self._agreed: dict[str, object] = {}

    @contextlib.contextmanager
    def changing(self, volume: objects.Volume) -> Iterator[None]:
        """Surrounds an operation's calls."""
        with self._locked(volume.id):
            self._differing.pop(volume.id, None)
            self._agreed.pop(volume.id, None)
            yield

    def unsettle(self, volume: objects.Volume) -> None:
        """Must come before a disk can come to have other settings than those of its volume's present type."""
        db.volume_admin_metadata_update(connections.admin_context(), volume.id, {UNSETTLED: "True"}, False)

    def settle(self, volume: objects.Volume, type_id: str) -> None:
        """Says that the disk has this type's settings. If Cinder stores that type, any later change is an operator's."""
        if type_id == volume.volume_type_id:
            db.volume_admin_metadata_delete(connections.admin_context(), volume.id, UNSETTLED)
        else:
            db.volume_admin_metadata_update(connections.admin_context(), volume.id, {UNSETTLED: type_id}, False)

    def send(self, volume: objects.Volume, requests: list[Request], patience: float = PATIENCE_SECONDS) -> None:
        for method, path, body in requests:
            self._client.call(method, f"disks/{volume.id}/{path}", body, patience=patience)

    def begin_pass(self) -> None:
        if self._pass.acquire(blocking=False):
            threading.Thread(target=self._run_pass, name="tidewater-agreement", daemon=True).start()

    def _run_pass(self) -> None:
        try:
            volumes = objects.VolumeList.get_all_by_host(connections.admin_context(), self._host)
            problems: dict[str, str] = {}
            changed_at = {it.id: (it.updated_at, it.status) for it in volumes}
            for unchanged in list(self._agreed)[:UNCHANGED_PER_PASS]:
                self._agreed.pop(unchanged, None)
            for volume_id in [key for key, at in changed_at.items() if self._agreed.get(key) != at]:
                try:
                    with self._locked(volume_id), contextlib.suppress(NotFoundError, exception.VolumeNotFound):
                        if self._mend(objects.Volume.get_by_id(connections.admin_context(), volume_id)):
                            self._differing.pop(volume_id, None)
                            self._agreed[volume_id] = changed_at[volume_id]
                except (RefusedError, UnavailableError, exception.InvalidVolumeType) as error:
                    LOG.error("Tidewater and Cinder may disagree about the volume %s: %s", volume_id, error)
                    problems[volume_id] = str(error)
            report = {"backend": self._host, "problems": problems}
            self._client.call("POST", "cinder/report", report, patience=0, is_idempotent=True)
        except Exception:
            LOG.exception("Cannot compare Cinder's volumes with Tidewater's disks")
        finally:
            self._pass.release()

    def _mend(self, volume: objects.Volume) -> bool:
        """Returns whether both sides now agree."""
        if volume.status in BUSY:
            return False
        disk, records = self._client.call("GET", f"disks/{volume.id}", patience=0), connections.records_of(volume)
        is_unsettled = is_marked(volume)
        # Cinder changes to a type with equal settings without its driver, which would make the mark count again.
        if UNSETTLED in volume.admin_metadata and not is_unsettled:
            self.settle(volume, volume.volume_type_id)
        strays, settings = detaching(disk, records), settings_of(volume.volume_type_id)
        # Otherwise a standby or a limit that the type does not ask for is an operator's, and stays.
        is_short = settings.standby == "sync" or not disk.get("standby")
        lacking = _protecting(disk, settings.standby) if is_short else []
        wanted = configuring(disk, settings) if is_unsettled else lacking
        if not strays and not wanted:
            return True
        seen, since = self._differing.get(volume.id, (None, 0.0))
        if seen != strays + wanted:
            self._differing[volume.id] = strays + wanted, time.monotonic()
            return False
        is_attaching = strays and any(not it.connector for it in records)
        if time.monotonic() - since < (ATTACHING_GRACE_SECONDS if is_attaching else GRACE_SECONDS):
            return False
        LOG.warning("Mending the volume %s with %s", volume.id, seen)
        if is_unsettled:
            self.unsettle(volume)
        try:
            self.send(volume, strays, patience=0)
        finally:
            self.send(volume, wanted, patience=0)
        if is_unsettled and volume.status != "retyping":
            db.volume_admin_metadata_delete(connections.admin_context(), volume.id, UNSETTLED)
        return True

    def _locked(self, volume_id: str) -> contextlib.AbstractContextManager[object]:
        return coordination.COORDINATOR.get_lock(f"tidewater-{volume_id}")
