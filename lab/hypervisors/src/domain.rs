//! The libvirt definition of a test VM.

use std::path::Path;

/// What one of a domain's disks is kept on. Each path is on the domain's host.
#[derive(Clone, Debug)]
pub enum Storage {
    /// A Tidewater disk's vhost-user socket.
    Socket(String),
    /// A qcow2 image.
    Qcow2(String),
    /// A raw image.
    Raw(String),
    /// A block device.
    Device(String),
}

impl Storage {
    fn xml(&self, target: char) -> String {
        let (kind, format, source) = match self {
            Self::Socket(path) => (
                "vhostuser",
                "raw",
                format!(
                    "<source type='unix' path='{path}'><reconnect enabled='yes' timeout='1'/></source>"
                ),
            ),
            Self::Qcow2(path) => ("file", "qcow2", format!("<source file='{path}'/>")),
            Self::Raw(path) => ("file", "raw", format!("<source file='{path}'/>")),
            Self::Device(path) => ("block", "raw", format!("<source dev='{path}'/>")),
        };
        format!(
            "<disk type='{kind}' device='disk'>
               <driver name='qemu' type='{format}'/>{source}<target dev='vd{target}' bus='virtio'/>
             </disk>"
        )
    }
}

/// A domain that boots the kernel in `boot_files`, and appends its console to the log `vm-NAME`.
/// Its memory is shared only if a disk needs that, as in a domain that predates Tidewater.
pub(crate) fn xml(name: &str, disks: &[Storage], boot_files: &Path) -> String {
    let memory_backing = match disks.iter().any(|disk| matches!(disk, Storage::Socket(_))) {
        true => "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>",
        false => "",
    };
    let disks: String = (disks.iter().zip('a'..))
        .map(|(disk, target)| disk.xml(target))
        .collect();
    let boot_files = boot_files.display();
    format!(
        "<domain type='qemu'>
           <name>{name}</name>
           <memory unit='MiB'>192</memory>
           {memory_backing}
           <features><acpi/></features>
           <os>
             <type arch='x86_64' machine='pc'>hvm</type>
             <kernel>{boot_files}/kernel</kernel>
             <initrd>{boot_files}/initrd</initrd>
             <cmdline>console=ttyS0 loglevel=4 no_timer_check</cmdline>
           </os>
           <devices>
             {disks}
             <serial type='file'><source path='/var/log/sandbox/vm-{name}.log' append='on'/></serial>
             <controller type='usb' model='none'/>
             <memballoon model='none'/>
           </devices>
         </domain>"
    )
}
