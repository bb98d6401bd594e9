"""Decides whether Cinder may connect a volume to a host.

Any tenant can make an attachment in Cinder, with any server's id and any host's name. So Nova is asked whether it is
the one that wants the volume there. Its answer is vague while the server is busy, and then only a signed connector counts.
"""

from __future__ import annotations

from pathlib import Path

from cinder import context as cinder_context
from cinder import exception, objects
from cinder.compute import nova
from oslo_context import context as oslo_context

from . import signatures
from .client import Json

NOVA_SECONDS = 20


def admin_context() -> cinder_context.RequestContext:
    """Unlike Cinder's own, this one does not take the place of the request's context."""
    return cinder_context.RequestContext(user_id=None, project_id=None, is_admin=True, overwrite=False)


def records_of(volume: objects.Volume) -> list[objects.VolumeAttachment]:
    """Reads the attachments anew, since those in `volume` are from before the call was queued."""
    return list(objects.VolumeAttachmentList.get_all_by_volume_id(admin_context(), volume.id))


def hosts(records: list[objects.VolumeAttachment]) -> list[str]:
    return [it.connector["host"] for it in records if it.connector and "host" in it.connector]


def volumes_of(server: str) -> set[str]:
    return {it.volume_id for it in objects.VolumeAttachmentList.get_all_by_instance_uuid(admin_context(), server)}


def server_for(volume: objects.Volume, records: list[objects.VolumeAttachment], connector: Json, tls: Path) -> str:
    """The server for which Nova wants the volume on the connector's host. Fails if there is none."""
    host = connector["host"]
    connected = {it.instance_uuid for it in records if it.connector}
    waiting = {it.instance_uuid for it in records if not it.connector}
    servers = connected & waiting if connected and waiting else connected or waiting
    if len(servers) != 1 or not (server := servers.pop()):
        raise exception.InvalidInput(reason="Tidewater attaches a volume only through Nova, and to only one server")
    # Without credentials in Cinder's section [nova], this asks with those of the request.
    shown = nova.API().get_server(oslo_context.get_current(), server, privileged_user=True, timeout=NOVA_SECONDS)
    is_signed = signatures.is_signed(tls, connector, server)
    if not _wants(shown.to_dict(), volume, host, not connected, is_signed):
        doubt = "" if is_signed else ", or Tidewater's driver there is older than Cinder's"
        raise exception.InvalidInput(reason=f"Nova is not attaching the volume to the server {server} on {host}{doubt}")
    return server


def _wants(server: Json, volume: objects.Volume, host: str, is_first: bool, is_signed: bool) -> bool:
    # Nova lists a volume that it has made for a new server only once that is attached.
    is_new = server["status"] == "BUILD" and server["tenant_id"] == volume.project_id
    is_listed = any(it["id"] == volume.id for it in server["os-extended-volumes:volumes_attached"])
    is_plugged = is_first and server.get("OS-EXT-SRV-ATTR:host", host) == host
    is_busy = is_new or (is_listed and bool(server["OS-EXT-STS:task_state"]))
    return (is_listed and is_plugged) or (is_busy and is_signed)
