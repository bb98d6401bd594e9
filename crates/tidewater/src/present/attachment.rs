//! The output of `disk attach`: the configuration that each hypervisor needs to use the disk.

use tidewater_api::Attachment;

use crate::output::ForPeople;

impl ForPeople for Attachment {
    fn for_people(&self) -> String {
        let Self {
            disk,
            host,
            nbd_export,
            ..
        } = self;
        let socket = self.socket.display();
        let (nbd_socket, uri) = (self.socket.with_extension("nbd"), &self.nbd_uri);
        let nbd_socket = nbd_socket.display();
        let certificates = match self.nbd_tls {
            true => ", and the guest's certificates",
            false => "",
        };
        format!(
            "\
{disk} is attached to {host}, at {socket}

QEMU, with the VM's memory in place of 4G (up to version 9.1):
  -m 4G -object memory-backend-memfd,id=ram,size=4G,share=on -machine memory-backend=ram
  -chardev socket,id=disk0,path={socket},reconnect=1
  -device vhost-user-blk-pci,chardev=disk0

QEMU 9.2 and later, likewise:
  -m 4G -object memory-backend-memfd,id=ram,size=4G,share=on -machine memory-backend=ram
  -chardev socket,id=disk0,path={socket},reconnect-ms=1000
  -device vhost-user-blk-pci,chardev=disk0

libvirt:
  <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
  <disk type='vhostuser' device='disk'>
    <driver name='qemu' type='raw'/>
    <source type='unix' path='{socket}'><reconnect enabled='yes' timeout='1'/></source>
    <target dev='vda' bus='virtio'/>
  </disk>

Cloud Hypervisor:
  --memory size=4G,shared=on --disk vhost_user=on,socket={socket}

QEMU over NBD instead. This name is refused once it is fenced, or writes may have been lost; then attach again:
  -blockdev nbd,node-name=disk0,server.type=unix,server.path={nbd_socket},\
export={nbd_export},reconnect-delay=60,discard=unmap
  -device virtio-blk-pci,drive=disk0

A client on another machine, which needs TCP keepalive, and `disk attach --new` for each boot{certificates}:
  {uri}"
        )
    }
}
