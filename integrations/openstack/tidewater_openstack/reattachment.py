"""Gives a server its volumes back after an evacuation that has failed, as one does if a volume has no sync standby.

Nova has by then detached the old host, and never attaches it again. So the server could not boot once that is back.
"""

from __future__ import annotations

from nova import context as nova_context
from nova import objects
from nova.compute import task_states
from nova.compute.manager import ComputeManager

from .client import Client

STARTS = (task_states.REBOOT_STARTED_HARD, task_states.POWERING_ON)


def before_start(manager: ComputeManager, client: Client, instance: objects.Instance, disks: list[str]) -> None:
    if instance.host != manager.host or instance.task_state not in STARTS:
        return
    holders = {it: (client.disk(it).get("holder") or {}).get("host") for it in disks}
    lost = {volume: holder for volume, holder in holders.items() if holder != manager.host}
    context = nova_context.get_admin_context()
    # After anything else, another holder may have the running guest.
    if not lost or (any(lost.values()) and not _has_evacuation_failed(context, instance)):
        return
    cinder, connector = manager.volume_api, manager.driver.get_volume_connector(instance)
    for volume in lost:
        mapping = objects.BlockDeviceMapping.get_by_volume_and_instance(context, volume, instance.uuid)
        # This fails for a volume that an operator has detached by force, which is no longer the server's.
        cinder.attachment_get(context, mapping.attachment_id)
        # The new attachment keeps the volume reserved while that of the evacuation's destination is deleted.
        old, new = mapping.attachment_id, cinder.attachment_create(context, volume, instance.uuid)["id"]
        mapping.attachment_id = new
        mapping.save()
        cinder.attachment_delete(context, old)
        cinder.attachment_update(context, new, connector, mapping.device_name)
        cinder.attachment_complete(context, new)


def _has_evacuation_failed(context: nova_context.RequestContext, instance: objects.Instance) -> bool:
    migrations = objects.MigrationList.get_by_filters(context, {"instance_uuid": instance.uuid})
    latest = max(migrations, key=lambda it: it.id, default=None)
    return latest is not None and latest.migration_type == "evacuation" and latest.status in ("failed", "error")
