"""Removes the attachments that a live migration has left behind.

Nova asks Cinder only once to delete the attachment of the host that has lost, and it never learns of one that was being
made when a service died. So the source notes the attachments beforehand, and afterwards insists on one for each volume.
"""

from __future__ import annotations

import contextlib
import json
import time

from nova import context as nova_context
from nova import exception, objects
from nova.compute import task_states
from nova.compute.manager import ComputeManager
from nova.context import RequestContext as Context
from nova.volume import cinder
from oslo_concurrency import lockutils
from oslo_log import log

from . import domain, recovery
from .client import Client, Json
from .handovers import Handovers
from .notes import Note, Notes

LOG = log.getLogger(__name__)
WATCH_SECONDS = 3
# After a failure, a call that was stuck may still make an attachment. This outlasts OpenStack's timeouts.
LINGER_SECONDS = 180


class Leftovers:
    """Looks after the migrations from one host. A server's lock keeps its next migration from beginning meanwhile."""

    def __init__(self, manager: ComputeManager, client: Client, handovers: Handovers, notes: Notes) -> None:
        self._manager, self._client, self._handovers, self._notes = manager, client, handovers, notes
        self._failed_at: dict[str, float] = {}

    def before_migration(self, instance: objects.Instance, migrate_data: objects.LibvirtLiveMigrateData) -> None:
        context, server = nova_context.get_admin_context(), instance.uuid
        with lockutils.lock(f"tidewater-{server}"):
            if self._notes.read(server, Note.UNFINISHED):
                raise exception.MigrationPreCheckError(reason="its previous migration is still being concluded")
            if earlier := self._notes.read(server, Note.ATTACHED):
                self._restore(context, server, recovery.unpack(context, earlier))
            self._failed_at.pop(server, None)
            mappings = objects.BlockDeviceMappingList.get_by_instance_uuid(context, server)
            noted = recovery.pack({"source_bdms": mappings, "migrate_data": migrate_data})
            self._notes.write(server, Note.ATTACHED, noted)

    def before_evacuation(self, mappings: objects.BlockDeviceMappingList) -> None:
        """Does this work for a source that has died. Cinder would refuse the new host, for "duplicate connectors"."""
        context = nova_context.get_admin_context()
        for mapping in _ours(mappings):
            latest, server = mapping.attachment_id, mapping.instance_uuid
            if not (earlier := self._attachments(context, mapping) - {latest}):
                continue
            mapping.attachment_id = self._manager.volume_api.attachment_create(context, mapping.volume_id, server)["id"]
            mapping.save()
            # The destination goes first, because a guest that awaits its handover there keeps the source attached.
            for attachment in latest, *earlier:
                self._delete(context, attachment)

    def watch(self) -> None:
        while True:
            for server in self._notes.servers(Note.ATTACHED):
                try:
                    with lockutils.lock(f"tidewater-{server}"):
                        if self._tidy(nova_context.get_admin_context(), server):
                            self._notes.write(server, Note.ATTACHED, None)
                            self._failed_at.pop(server, None)
                except Exception:
                    LOG.exception("Cannot tidy up after the migration of %s", server)
            time.sleep(WATCH_SECONDS)

    def _tidy(self, context: Context, server: str) -> bool:
        """Returns whether nothing more can be left."""
        try:
            instance = recovery.load_instance(context, server)
        except exception.InstanceNotFound:
            return True
        if instance.task_state is not None or self._notes.read(server, Note.UNFINISHED):
            return False
        noted = recovery.unpack(context, self._notes.read(server, Note.ATTACHED))
        if instance.host != self._manager.host:
            for old in _volumes(noted):
                if old.attachment_id in self._attachments(context, old):
                    self._delete(context, old.attachment_id)
            return True
        # Nova may have lost track of a migration that libvirt has carried on.
        if not self._handovers.has_stayed(server):
            return False
        self._roll_back_preparation(context, instance, noted)
        self._restore(context, server, noted)
        return time.monotonic() - self._failed_at.setdefault(server, time.monotonic()) > LINGER_SECONDS

    def _roll_back_preparation(self, context: Context, instance: objects.Instance, noted: Json) -> None:
        """Ends a migration that an earlier nova-compute has not got as far as libvirt with."""
        for status in "queued", "preparing":
            with contextlib.suppress(exception.MigrationNotFoundByStatus):
                migration = objects.Migration.get_by_instance_and_status(context, instance.uuid, status)
                noted["migrate_data"].migration = migration
                instance.task_state = task_states.MIGRATING
                instance.save(expected_task_state=[None])
                self._manager._rollback_live_migration(
                    context, instance, migration.dest_compute, pre_live_migration=True, **noted
                )

    def _restore(self, context: Context, server: str, noted: Json) -> None:
        """Leaves each volume of a server that has stayed with only the attachment that it had."""
        for old in _volumes(noted):
            attachments = self._attachments(context, old)
            if old.attachment_id not in attachments:
                continue
            disk = self._client.disk(old.volume_id)
            holder, successor = ((disk.get(it) or {}).get("host") for it in ("holder", "successor"))
            # The server is read last, so nothing that has been found belongs to an operation that is under way.
            task = recovery.load_instance(context, server).task_state
            if holder != self._manager.host or task not in (None, task_states.MIGRATING):
                continue
            mapping = objects.BlockDeviceMapping.get_by_volume_and_instance(context, old.volume_id, server)
            if mapping.attachment_id != old.attachment_id:
                mapping.attachment_id, mapping.connection_info = old.attachment_id, old.connection_info
                mapping.save()
            for attachment in attachments - {old.attachment_id}:
                self._delete(context, attachment)
            # Cinder does not tell its driver of an attachment that it has never seen completed.
            if successor not in (None, holder):
                self._client.call("DELETE", f"disks/{old.volume_id}/attachments/{successor}")

    def _delete(self, context: Context, attachment: str) -> None:
        LOG.info("Deleting the attachment %s, which a migration has left behind", attachment)
        self._manager.volume_api.attachment_delete(context, attachment)

    def _attachments(self, context: Context, mapping: objects.BlockDeviceMapping) -> set[str]:
        search = {"all_tenants": True, "instance_id": mapping.instance_uuid, "volume_id": mapping.volume_id}
        return {it.id for it in cinder.cinderclient(context, "3.44").attachments.list(search_opts=search)}


def _volumes(noted: Json) -> list[objects.BlockDeviceMapping]:
    return _ours(noted["source_bdms"])


def _ours(mappings: objects.BlockDeviceMappingList) -> list[objects.BlockDeviceMapping]:
    return [it for it in mappings if domain.is_ours(json.loads(it.connection_info or "{}") or {})]
