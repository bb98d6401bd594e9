//! The libvirt definition of a test VM.

use std::path::Path;

use tidewater_guests::Firmware;

/// What every guest gives its kernel.
pub(crate) const KERNEL_OPTIONS: &str = "console=ttyS0 loglevel=4 no_timer_check";

/// What one of a domain's disks is kept on. Each path is on the domain's host.
#[derive(Clone, Debug)]
pub enum Storage {
    /// A Tidewater disk's vhost-user socket.
    Socket(String),
    /// An export on a Tidewater disk's NBD socket.
    Nbd {
        /// The socket's path.
        socket: String,
        /// The export's name.
        export: String,
    },
    /// A qcow2 image.
    Qcow2(String),
    /// A raw image.
    Raw(String),
    /// A block device.
    Device(String),
}

impl Storage {
    fn xml(&self, target: char, extra: &str) -> String {
        let (kind, format, source) = match self {
            Self::Socket(path) => (
                "vhostuser",
                "raw",
                format!(
                    "<source type='unix' path='{path}'><reconnect enabled='yes' timeout='1'/></source>"
                ),
            ),
            Self::Nbd { socket, export } => (
                "network",
                "raw",
                format!(
                    "<source protocol='nbd' name='{export}'><host transport='unix' socket='{socket}'/>\
                     <reconnect delay='600'/></source>"
                ),
            ),
            Self::Qcow2(path) => ("file", "qcow2", format!("<source file='{path}'/>")),
            Self::Raw(path) => ("file", "raw", format!("<source file='{path}'/>")),
            Self::Device(path) => ("block", "raw", format!("<source dev='{path}'/>")),
        };
        format!(
            "<disk type='{kind}' device='disk'>
               <driver name='qemu' type='{format}'/>{source}<target dev='vd{target}' bus='virtio'/>{extra}
             </disk>"
        )
    }
}

/// A domain that appends its console to the log `vm-NAME`. `firmware` boots it from its last disk, and without that
/// QEMU loads the kernel in `boot_files`.
/// Its memory is shared only if a disk needs that, as in a domain that predates Tidewater.
pub(crate) fn xml(
    name: &str,
    disks: &[Storage],
    firmware: Option<Firmware>,
    boot_files: &Path,
) -> String {
    let memory_backing = match disks.iter().any(|disk| matches!(disk, Storage::Socket(_))) {
        true => "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>",
        false => "",
    };
    let order = |index| match firmware.is_some() && index + 1 == disks.len() {
        true => "<boot order='1'/>",
        false => "",
    };
    let disks: String = (disks.iter().zip('a'..).enumerate())
        .map(|(index, (disk, target))| disk.xml(target, order(index)))
        .collect();
    let boot_files = boot_files.display();
    let loader = match firmware {
        None => format!(
            "<kernel>{boot_files}/kernel</kernel><initrd>{boot_files}/initrd</initrd>
             <cmdline>{KERNEL_OPTIONS}</cmdline>"
        ),
        Some(Firmware::SeaBios) => String::new(),
        Some(Firmware::Ovmf) => {
            "<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>
                                 <nvram template='/usr/share/OVMF/OVMF_VARS_4M.fd'/>"
                .to_owned()
        }
    };
    // OVMF keeps some of the memory for itself.
    let memory_mib = if matches!(firmware, Some(Firmware::Ovmf)) {
        256
    } else {
        192
    };
    format!(
        "<domain type='qemu'>
           <name>{name}</name>
           <memory unit='MiB'>{memory_mib}</memory>
           {memory_backing}
           <features><acpi/></features>
           <os>
             <type arch='x86_64' machine='pc'>hvm</type>
             {loader}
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
