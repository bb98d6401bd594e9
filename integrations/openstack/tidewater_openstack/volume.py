"""Cinder's driver. Each volume is the disk that is named by its id, so a guest sees the usual serial number."""

from __future__ import annotations

import contextlib
import math
import os
from typing import Any
from urllib.parse import quote

from cinder import exception, objects
from cinder.context import RequestContext as Context
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_utils
from oslo_concurrency import processutils
from oslo_config import cfg
from oslo_utils import units

from . import PROTOCOL, connections
from .agreement import Agreement, configuring, detaching, is_marked, settings_of
from .client import (
    Client,
    ConflictError,
    Json,
    NotFoundError,
    TidewaterError,
    UnavailableError,
)

OPTIONS = [
    cfg.ListOpt("tidewater_controllers", default=[], help="The NAME:PORT of each of Tidewater's controllers."),
    cfg.StrOpt("tidewater_tls", default="/etc/cinder/tidewater", help="The directory of a `cinder` certificate."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


class Driver(driver.VolumeDriver):
    """Keeps volumes on the compute hosts' own drives."""

    VERSION = "0.1.0"

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[cfg.Opt]:
        return OPTIONS

    def do_setup(self, context: Context) -> None:
        self._client = Client(self.configuration.tidewater_controllers, self.configuration.tidewater_tls, "cinder")
        self._agreement = Agreement(self._client, self.host)

    def check_for_setup_error(self) -> None:
        processutils.execute("nbdcopy", "--version")
        self._client.call("GET", "whoami")

    def _update_volume_stats(self) -> None:
        self._agreement.begin_pass()
        hosts = [host for host in self._client.hosts() if host["up"] and host.get("space")]
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or PROTOCOL,
            "vendor_name": "Tidewater",
            "driver_version": self.VERSION,
            "storage_protocol": PROTOCOL,
            "total_capacity_gb": sum(it["capacity_bytes"] for it in hosts) / units.Gi,
            "free_capacity_gb": sum(it["space"]["room_bytes"] for it in hosts if not it["cordoned"]) / units.Gi,
            "provisioned_capacity_gb": sum(it["space"]["provisioned_bytes"] for it in hosts) / units.Gi,
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True,
            "online_extend_support": True,
            "QoS_support": True,
            "multiattach": False,
            "shared_targets": False,
        }

    def create_volume(self, volume: objects.Volume) -> None:
        self._create(volume, None)

    def create_cloned_volume(self, volume: objects.Volume, src_vref: objects.Volume) -> None:
        self._create(volume, src_vref.id)

    def _create(self, volume: objects.Volume, template: str | None) -> None:
        if volume.encryption_key_id or volume.multiattach:
            raise exception.InvalidVolumeType(reason="Tidewater supports neither encryption nor multi-attach")
        settings = settings_of(volume.volume_type_id)
        # A growth that Cinder has seen fail may have happened all the same.
        size_bytes = max(volume.size * units.Gi, self._client.disk(template)["size_bytes"] if template else 0)
        request = {"name": volume.id, "size_bytes": size_bytes, "from": template}
        # Cinder tries a creation again after it has failed halfway.
        self.delete_volume(volume)
        self._agreement.unsettle(volume)
        # The answer comes only once the template has been copied, and Cinder sets no limit on that.
        disk = self._client.call("POST", "disks", request, patience=math.inf)
        self._agreement.send(volume, configuring(disk, settings))
        self._agreement.settle(volume, volume.volume_type_id)

    def retype(self, context: Context, volume: objects.Volume, new_type: Json, diff: Json, host: Json) -> bool:
        with self._agreement.changing(volume):
            requests = configuring(self._client.disk(volume.id), settings_of(new_type["id"]))
            self._agreement.unsettle(volume)
            self._agreement.send(volume, requests)
            self._agreement.settle(volume, new_type["id"])
        return True

    def delete_volume(self, volume: objects.Volume) -> None:
        with self._agreement.changing(volume), contextlib.suppress(NotFoundError):
            self._agreement.send(volume, detaching(self._client.disk(volume.id), connections.records_of(volume)))
            self._client.call("DELETE", f"disks/{volume.id}")

    def extend_volume(self, volume: objects.Volume, new_size: int) -> None:
        self._client.call("PUT", f"disks/{volume.id}/size", {"size_bytes": new_size * units.Gi})

    def create_snapshot(self, snapshot: objects.Snapshot) -> None:
        raise exception.InvalidSnapshot(reason="Tidewater has no snapshots. Clone the volume instead")

    def delete_snapshot(self, snapshot: objects.Snapshot) -> None:
        """Lets Cinder delete its record of a snapshot that was refused."""

    def copy_image_to_volume(
        self, context: Context, volume: objects.Volume, image_service: Any, image_id: str, disable_sparse: bool = False
    ) -> None:
        with image_utils.temporary_file() as raw:
            block_size = self.configuration.volume_dd_blocksize
            image_utils.fetch_to_raw(
                context, image_service, image_id, raw, block_size, size=volume.size, run_as_root=False
            )
            # A rebuild reuses the volume. nbdcopy zeroes it wherever the file has a hole, so the file must cover it.
            disk = self._client.disk(volume.id)
            os.truncate(raw, disk["size_bytes"])
            # The limits are for the guest, and Nova gives a rebuild only 20 s for each GiB.
            limits, path = settings_of(volume.volume_type_id).limits, f"disks/{volume.id}/limits"
            if is_limited := any(limits.values()):
                with self._agreement.changing(volume):
                    was_marked = is_marked(objects.Volume.get_by_id(connections.admin_context(), volume.id))
                    self._agreement.unsettle(volume)
                    self._client.call("POST", path, dict.fromkeys(limits, 0))
            processutils.execute("nbdcopy", "--flush", raw, self._nbd_uri(disk))
            if is_limited:
                self._client.call("POST", path, limits)
                if not was_marked:
                    self._agreement.settle(volume, volume.volume_type_id)

    def copy_volume_to_image(
        self, context: Context, volume: objects.Volume, image_service: Any, image_meta: Json
    ) -> None:
        with image_utils.temporary_file() as raw:
            processutils.execute("nbdcopy", self._nbd_uri(self._client.disk(volume.id)), raw)
            volume_utils.upload_volume(context, image_service, image_meta, raw, volume, run_as_root=False)

    def _nbd_uri(self, disk: Json) -> str:
        return f"{disk['attach_uri']}?tls-certificates={quote(str(self._client.tls))}"

    def create_export(self, context: Context, volume: objects.Volume, connector: Json) -> None:
        """An attachment brings its own socket, so there is no export to make."""

    def ensure_export(self, context: Context, volume: objects.Volume) -> None:
        """Agents restore their sockets by themselves."""

    def remove_export(self, context: Context, volume: objects.Volume) -> None:
        """A socket goes with its attachment."""

    def initialize_connection(self, volume: objects.Volume, connector: Json, **kwargs: Any) -> Json:
        if connector.get("mode") == "ro":
            raise exception.InvalidInput(reason="Tidewater cannot attach a volume read-only")
        host, path = connector["host"], f"disks/{volume.id}"
        with self._agreement.changing(volume):
            records = connections.records_of(volume)
            server = connections.server_for(volume, records, connector, self._client.tls)
            if not self._is_up(host):
                raise ConflictError(f"the agent on {host} is down")
            disk = self._client.disk(volume.id)
            holder = (disk.get("holder") or {}).get("host")
            # Cinder is not told why a host wants the volume. Only in a live migration does it still record the holder.
            if holder != host and holder in connections.hosts(records):
                query = {"mode": "successor", "from": str(holder)}
            else:
                query = {"mode": "force"}
                if not self._is_up(disk["owner"]):
                    self._promote(volume, server)
                self._client.call("PUT", f"{path}/vm", {"vm": server})
            attachment = self._client.call("PUT", f"{path}/attachments/{host}", query=query)
        return {"driver_volume_type": PROTOCOL, "data": {"volume_id": volume.id, "socket": attachment["socket"]}}

    def _is_up(self, host: str) -> bool:
        return self._client.call("GET", f"hosts/{quote(host, safe='')}")["up"]

    def _promote(self, volume: objects.Volume, server: str) -> None:
        """Promotes the standby of a volume whose owner is down, unless its server could not start anyway."""
        for other in connections.volumes_of(server) - {volume.id}:
            with contextlib.suppress(NotFoundError):
                disk = self._client.disk(other)
                can_promote = (disk.get("standby") or {}).get("can_promote")
                if disk.get("vm") == server and not can_promote and not self._is_up(disk["owner"]):
                    raise ConflictError(f"the server's volume {other} is on {disk['owner']}, and has no standby in sync")
        # Tidewater refuses a promotion that could lose a flushed write, and says why.
        self._client.call("POST", f"disks/{volume.id}/standby/promote")

    def terminate_connection(self, volume: objects.Volume, connector: Json | None, **kwargs: Any) -> None:
        """Fences the connector's host or, without a connector, every host."""
        with self._agreement.changing(volume):
            records = connections.records_of(volume)
            if connector and connections.hosts(records).count(connector.get("host", "")) > 1:
                return
            try:
                disk = self._client.disk(volume.id)
            except NotFoundError:
                return
            for host in [*reversed(disk.get("attached", [])), *disk.get("fenced", [])]:
                if not connector or host == connector.get("host"):
                    disk = self._detach(disk, host)
            # In a cold migration, Nova has reserved the next attachment. The label keeps the disk's move going.
            is_reserved = connector and any(it.instance_uuid == disk.get("vm") and not it.connector for it in records)
            if disk.get("vm") and not disk.get("attached") and not is_reserved:
                # The guest has lost the volume, so the detach must not fail now. A label that stays is mended later.
                with contextlib.suppress(TidewaterError):
                    self._client.call("PUT", f"disks/{volume.id}/vm", {"vm": None}, patience=0)

    def _detach(self, disk: Json, host: str) -> Json:
        # Force would also end a guest that has migrated and awaits its handover. Without it, Tidewater refuses.
        successor = disk.get("successor") or {}
        is_awaited = successor.get("process") and successor["host"] != host
        path, query = f"disks/{disk['name']}/attachments/{host}", {"force": "false" if is_awaited else "true"}
        with contextlib.suppress(UnavailableError):
            return self._client.call("DELETE", path, query=query, patience=0)
        # A dead owner confirms no fence. It is enough that the registry has it, since the next attachment waits for it.
        disk = self._client.disk(disk["name"])
        return self._client.call("DELETE", path, query=query) if host in disk.get("attached", []) else disk
