"""Nova's libvirt driver, with one more kind of volume. `nova_names` lists what it overrides."""

from __future__ import annotations

import contextlib
import functools
import math
import threading
import time
from pathlib import Path
from typing import Any

import libvirt
from nova import exception, objects
from nova.context import RequestContext as Context
from nova.virt.libvirt.driver import LibvirtDriver
from nova.virt.libvirt.guest import Guest
from oslo_config import cfg

from . import domain, nova_names, reattachment, recovery, signatures
from .client import Client, Json, TidewaterError
from .handovers import Handovers
from .leftovers import Leftovers
from .notes import Note, Notes

CONF = cfg.CONF
SENDING_POLL_SECONDS = 0.1
OPTIONS = [
    cfg.ListOpt("controllers", default=[], help="The NAME:PORT of each of Tidewater's controllers."),
    cfg.StrOpt("tls", default="/etc/nova/tidewater", help="The directory of this host's `nova` certificate."),
]
CONF.register_opts(OPTIONS, group="tidewater")


class Driver(LibvirtDriver):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        if changes := nova_names.changes():
            raise exception.InvalidConfiguration(
                f"Tidewater's driver does not fit this release of Nova: {'; '.join(changes)}. "
                "Install a release of tidewater-openstack that was tested with it."
            )
        if CONF.libvirt.live_migration_permit_post_copy:
            raise exception.InvalidConfiguration(
                "Tidewater does not support post-copy migration. Turn live_migration_permit_post_copy off."
            )
        super().__init__(*args, **kwargs)
        self._client = client = Client(CONF.tidewater.controllers, CONF.tidewater.tls, "nova", CONF.host)
        self._notes = Notes(Path(CONF.state_path, "tidewater"))
        self._handovers = Handovers(client, CONF.host, self._notes, self._host.get_connection)
        self._leftovers = Leftovers(self.virtapi._compute, client, self._handovers, self._notes)
        self._resuming: set[str] = set()
        # The servers for which a thread is in libvirt's call that migrates them.
        self._sending: set[str] = set()

    def init_host(self, host: str) -> None:
        super().init_host(host)
        threading.Thread(target=self._handovers.watch, name="tidewater-handovers", daemon=True).start()
        threading.Thread(target=self._leftovers.watch, name="tidewater-leftovers", daemon=True).start()
        for server in self._notes.servers(Note.UNFINISHED):
            arguments = self.virtapi._compute, self._handovers, self._notes, server
            threading.Thread(target=recovery.conclude, args=arguments, daemon=True).start()

    def get_volume_connector(self, instance: objects.Instance) -> Json:
        connector: Json = super().get_volume_connector(instance)
        return connector | signatures.sign(self._client.tls, instance.uuid)

    def _get_volume_driver(self, connection_info: Json) -> Any:
        if domain.is_ours(connection_info):
            return domain.VolumeDriver(self._host, is_block_dev=False)
        return super()._get_volume_driver(connection_info)

    def _get_guest_memory_backing_config(self, *args: Any, **kwargs: Any) -> domain.SharedMemory:
        # Any guest may get a volume later, and its memory cannot become shared while it runs.
        return domain.SharedMemory(super()._get_guest_memory_backing_config(*args, **kwargs))

    def extend_volume(self, context: Context, connection_info: Json, *args: Any, **kwargs: Any) -> None:
        # The agent tells the guest of the new size.
        if not domain.is_ours(connection_info):
            super().extend_volume(context, connection_info, *args, **kwargs)

    def swap_volume(
        self, context: Context, old_connection_info: Json, new_connection_info: Json, *args: Any, **kwargs: Any
    ) -> None:
        if domain.is_ours(old_connection_info) or domain.is_ours(new_connection_info):
            raise NotImplementedError("QEMU cannot copy to or from a Tidewater volume")
        super().swap_volume(context, old_connection_info, new_connection_info, *args, **kwargs)

    def _create_guest(self, context: Context, xml: str, instance: objects.Instance, *args: Any, **kwargs: Any) -> Guest:
        reattachment.before_start(self.virtapi._compute, self._client, instance, domain.disks(xml))
        with self._handovers.starting(instance.uuid, domain.disks(xml)):
            return super()._create_guest(context, xml, instance, *args, **kwargs)

    def rebuild(self, context: Context, instance: objects.Instance, *args: Any, **kwargs: Any) -> None:
        if kwargs["evacuate"]:
            self._leftovers.before_evacuation(kwargs["bdms"])
        super().rebuild(context, instance, *args, **kwargs)

    def suspend(self, context: Context, instance: objects.Instance) -> None:
        try:
            self._handovers.before_save(instance.uuid, domain.disks(self._host.get_guest(instance).get_xml_desc()))
        except TidewaterError as error:
            # The guest is untouched, so the server keeps its state.
            raise exception.InstanceFaultRollback(error) from error
        super().suspend(context, instance)
        self._handovers.after_save(instance.uuid)

    def resume(self, context: Context, instance: objects.Instance, *args: Any, **kwargs: Any) -> None:
        """Leaves the server suspended, with its memory, if that memory could not be restored."""
        self._resuming.add(instance.uuid)
        try:
            super().resume(context, instance, *args, **kwargs)
        except Exception as error:
            if self._handovers.has_saved_memory(instance.uuid):
                raise exception.InstanceFaultRollback(error) from error
            raise
        finally:
            self._resuming.discard(instance.uuid)

    def _cleanup(self, context: Context, instance: objects.Instance, *args: Any, **kwargs: Any) -> None:
        # Nova answers any failure of a start by undefining the domain, which deletes its saved memory.
        if instance.uuid not in self._resuming or not self._handovers.has_saved_memory(instance.uuid):
            super()._cleanup(context, instance, *args, **kwargs)

    def _resume_guest_after_snapshot(
        self, context: Context, live_snapshot: bool, original_power_state: int, instance: objects.Instance, guest: Guest
    ) -> None:
        # Nova may suspend a server in order to copy its local root disk. It restores only memory that it has saved
        # for that, and never tries again, so this waits for a controller.
        restores = self._needs_suspend_resume_for_snapshot(live_snapshot, original_power_state)
        with self._handovers.starting(instance.uuid, domain.disks(guest.get_xml_desc()) if restores else [], math.inf):
            super()._resume_guest_after_snapshot(context, live_snapshot, original_power_state, instance, guest)

    def destroy(self, context: Context, instance: objects.Instance, *args: Any, **kwargs: Any) -> None:
        self._handovers.before_destruction(instance.uuid)
        super().destroy(context, instance, *args, **kwargs)

    def check_can_live_migrate_source(
        self, context: Context, instance: objects.Instance, *args: Any, **kwargs: Any
    ) -> objects.LibvirtLiveMigrateData:
        migrate_data = super().check_can_live_migrate_source(context, instance, *args, **kwargs)
        self._leftovers.before_migration(instance, migrate_data)
        return migrate_data

    def live_migration(
        self,
        context: Context,
        instance: objects.Instance,
        dest: str,
        post_method: functools.partial[None],
        recover_method: functools.partial[None],
        block_migration: bool = False,
        migrate_data: objects.LibvirtLiveMigrateData | None = None,
    ) -> None:
        arguments = {"dest": dest, "block_migration": block_migration, "migrate_data": migrate_data}
        has_begun_last_step = False

        def roll_back(*args: Any, **kwargs: Any) -> None:
            nonlocal has_begun_last_step
            has_begun_last_step = True
            recovery.patient(recover_method)(*args, **kwargs)

        def conclude(*_: Any) -> None:
            """Asks libvirt, because Nova takes any source whose guest has ended for a success."""
            nonlocal has_begun_last_step
            while instance.uuid in self._sending:
                time.sleep(SENDING_POLL_SECONDS)
            has_begun_last_step = True
            if self._handovers.await_outcome(instance.uuid):
                post_method(context, instance, dest, block_migration, migrate_data)
            else:
                roll_back(context, instance, dest, migrate_data)

        with recovery.unfinished(self._notes, instance.uuid, arguments | post_method.keywords):
            try:
                super().live_migration(context, instance, dest, conclude, roll_back, block_migration, migrate_data)
            except (libvirt.libvirtError, exception.HypervisorUnavailable):
                # Nova would put the server in error although its guest runs, and it could not be migrated again.
                if not has_begun_last_step:
                    self.active_migrations.pop(instance.uuid, None)
                    conclude()
                elif instance.task_state is not None or not self._handovers.has_stayed(instance.uuid):
                    raise

    def _live_migration_operation(
        self,
        context: Context,
        instance: objects.Instance,
        dest: str,
        block_migration: bool,
        migrate_data: objects.LibvirtLiveMigrateData,
        guest: Guest,
        *args: Any,
        **kwargs: Any,
    ) -> None:
        self._handovers.before_migration(instance.uuid, domain.disks(guest.get_xml_desc()))
        self._sending.add(instance.uuid)
        try:
            super()._live_migration_operation(
                context, instance, dest, block_migration, migrate_data, domain.MigratingGuest(guest), *args, **kwargs
            )
        finally:
            self._sending.discard(instance.uuid)
        # The guest waits from now on, and Nova looks only twice a second. An error here would make Nova
        # treat the migration as failed, so `post_live_migration` is left to insist.
        with contextlib.suppress(TidewaterError, OSError):
            self._handovers.send(instance.uuid, Note.MIGRATING, patience=0)

    def post_live_migration(self, context: Context, instance: objects.Instance, *args: Any, **kwargs: Any) -> None:
        # Nova has Cinder detach this host next, which must come after the handover.
        self._handovers.send(instance.uuid, Note.MIGRATING)
        super().post_live_migration(context, instance, *args, **kwargs)
