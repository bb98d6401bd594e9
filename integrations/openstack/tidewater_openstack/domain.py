"""The parts of a domain's XML that vhost-user-blk needs, and that Nova cannot write."""

from pathlib import PurePath
from typing import Any

from lxml import etree
from nova import exception
from nova.virt.libvirt import config
from nova.virt.libvirt.guest import Guest
from nova.virt.libvirt.volume import volume

from . import PROTOCOL
from .client import Json


def is_ours(connection_info: Json) -> bool:
    return connection_info.get("driver_volume_type") == PROTOCOL


class Disk(config.LibvirtConfigGuestDisk):
    """A vhost-user disk, whose socket is `source_path`."""

    def format_dom(self) -> etree._Element:
        disk = super().format_dom()
        # Nova sets a cache mode on every disk, and libvirt refuses one here.
        etree.strip_attributes(disk, "cache", "io")
        source = etree.SubElement(disk, "source", type="unix", path=self.source_path)
        etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        return disk


class VolumeDriver(volume.LibvirtBaseVolumeDriver):
    """Nova's handler for Tidewater's volumes. The agent has made the socket, so there is nothing to connect."""

    def get_config(self, connection_info: Json, disk_info: Json) -> Disk:
        usual = super().get_config(connection_info, disk_info)
        if (usual.source_device, usual.target_bus, usual.readonly) != ("disk", "virtio", False):
            raise exception.InvalidVolume(reason="a Tidewater volume must be a writable disk on the bus virtio")
        # libvirt refuses a serial number, limits and block sizes for such a disk. The agent provides those.
        disk = Disk()
        disk.source_type, disk.source_path = "vhostuser", connection_info["data"]["socket"]
        disk.driver_name, disk.driver_format = "qemu", "raw"
        disk.target_dev, disk.target_bus, disk.alias = usual.target_dev, usual.target_bus, usual.alias
        return disk


class SharedMemory(config.LibvirtConfigGuestMemoryBacking):
    """Memory that the agent can map. Unlike Nova's file-backed memory, a memfd may be overcommitted."""

    def __init__(self, usual: config.LibvirtConfigGuestMemoryBacking | None) -> None:
        super().__init__()
        if usual is not None:
            self.__dict__.update(vars(usual))
        self.sharedaccess = True

    def format_dom(self) -> etree._Element:
        backing = super().format_dom()
        if not self.hugepages and not self.filesource:
            etree.SubElement(backing, "source", type="memfd")
        return backing


class MigratingGuest:
    """A guest whose memory stays shared. Nova takes that setting out of the XML that it gives the destination."""

    def __init__(self, guest: Guest) -> None:
        self._guest = guest

    def __getattr__(self, name: str) -> Any:
        return getattr(self._guest, name)

    def migrate(self, *args: Any, destination_xml: str, **kwargs: Any) -> None:
        present, wanted = etree.fromstring(self._guest.get_xml_desc()), etree.fromstring(destination_xml)
        for backing in wanted.findall("memoryBacking"):
            for setting in present.xpath("memoryBacking/source | memoryBacking/access"):
                if backing.find(setting.tag) is None:
                    backing.append(setting)
        self._guest.migrate(*args, destination_xml=etree.tostring(wanted, encoding="unicode"), **kwargs)


def disks(xml: str) -> list[str]:
    """The names of a domain's Tidewater disks. Nova makes no other vhost-user disks."""
    paths = etree.fromstring(xml).xpath("devices/disk[@type='vhostuser']/source/@path")
    return [PurePath(path).stem for path in paths]
