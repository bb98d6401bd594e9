//! Reads a domain's XML, and changes the NBD exports in it.
//!
//! A domain uses one of Tidewater's disks *through an attachment* if it names that disk's vhost-user socket,
//! or an export such as `follow/db@1-9f2c41ab/3`. A disk that is reached through a plain export is left alone,
//! because attaching it would make that export read-only. So are all the disks of a domain that OpenStack's Nova
//! has defined, because Nova's own driver attaches those, and its database must know of every start and migration.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use roxmltree::{Document, Node};
use tidewater_api::libvirt::Exports;
use tidewater_ownership::{AttachmentNumber, DiskName};

use crate::metadata::OVERLAYS;

/// Where libvirt keeps the UEFI variables of a domain that names no file for them.
const NVRAM_DIRECTORY: &str = "/var/lib/libvirt/qemu/nvram";
/// The namespace of Nova's metadata, less its version.
const NOVA_NAMESPACE: &str = "http://openstack.org/xmlns/libvirt/nova/";

/// What Tidewater needs to know of a domain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DomainXml {
    /// Whether Nova has defined the domain.
    pub is_novas: bool,
    pub text: String,
    pub uuid: Option<String>,
    pub memory_bytes: u64,
    pub vcpus: Option<u32>,
    pub disks: Vec<(DiskName, Source)>,
    /// The disks that lie under a writable overlay, and so get none of the guest's writes.
    pub under_overlays: Vec<DiskName>,
    /// Something that the domain keeps on its host. A live migration carries that over or is refused, but
    /// one of a domain that is shut off leaves it behind.
    pub local_state: Option<&'static str>,
    /// Whether the guest can write to storage that is not reached through an attachment, so that
    /// Tidewater can neither fence a guest there nor tell that another host sees the same data.
    pub has_foreign_storage: bool,
    /// A disk on NBD which QEMU does not pass to the guest as it is. QEMU then reads beyond the disk's
    /// first 4 KiB as soon as it starts, which it may not before a handover.
    pub formatted_disk: Option<DiskName>,
    /// Whether the guest has a TPM, whose keys only a live migration takes to another host.
    pub has_tpm: bool,
    /// Where the guest's UEFI variables are, if it has any.
    pub nvram: Option<Nvram>,
}

/// Where a domain keeps its UEFI variables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Nvram {
    File(PathBuf),
    /// They are on a block device or on the network.
    Elsewhere,
}

/// How a domain reaches a disk. Each range is the place of an attribute's value in the XML.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    VhostUser(PathBuf),
    Nbd {
        export: Range<usize>,
        /// The server's name and port, unless it is reached in a way that is the same on every host.
        server: Option<(Range<usize>, Range<usize>)>,
    },
}

impl DomainXml {
    /// Reads `text`. Only the vhost-user sockets in `vhost_dir` are taken for Tidewater's.
    pub(crate) fn parse(text: &str, vhost_dir: &Path) -> Result<Self, String> {
        let document =
            Document::parse(text).map_err(|why| format!("its XML is unreadable: {why}"))?;
        let domain = document.root_element();
        let devices = || children(domain, "devices");
        let is_novas = is_novas(domain);
        let disks = || {
            devices()
                .filter(|_| !is_novas)
                .flat_map(|devices| children(devices, "disk"))
        };
        let nvram = nvram(domain);
        let has_nvram = nvram.is_some();
        let has_tpm = devices().any(|devices| children(devices, "tpm").next().is_some());
        let all = || devices().flat_map(|devices| devices.children());
        let foreign = || all().filter(|it| is_writable(*it) && source(*it, vhost_dir).is_none());
        let has_raw_drive = has_drive_on_command_line(domain);
        // libvirt always prints memory in KiB.
        let kib = children(domain, "memory").find_map(|it| it.text()?.trim().parse::<u64>().ok());
        Ok(Self {
            is_novas,
            text: text.to_owned(),
            uuid: children(domain, "uuid").find_map(|it| Some(it.text()?.trim().to_owned())),
            memory_bytes: kib.unwrap_or(0).saturating_mul(1024),
            vcpus: children(domain, "vcpu")
                .find_map(|it| it.attribute("current").or(it.text())?.trim().parse().ok()),
            disks: disks().filter_map(|disk| source(disk, vhost_dir)).collect(),
            under_overlays: (disks().filter(|disk| is_writable(*disk)))
                .flat_map(|disk| {
                    disk.descendants()
                        .filter(|it| it.has_tag_name("backingStore"))
                })
                .filter_map(|layer| Some(source(layer, vhost_dir)?.0))
                .collect(),
            has_foreign_storage: has_raw_drive || foreign().next().is_some(),
            formatted_disk: (disks().filter(|disk| has_format(*disk)))
                .find_map(|disk| Some(source(disk, vhost_dir)?.0)),
            has_tpm,
            nvram,
            local_state: (foreign()
                .any(|storage| storage.attribute("type") != Some("network"))
                .then_some("a disk that is not Tidewater's"))
            .or(has_raw_drive.then_some("a drive on QEMU's command line"))
            .or(has_nvram.then_some("UEFI variables"))
            .or(has_tpm.then_some("a TPM")),
        })
    }

    pub(crate) fn disk_names(&self) -> Vec<DiskName> {
        self.disks.iter().map(|(name, _)| name.clone()).collect()
    }

    /// Whether an operator has vouched that the guest is never put on an overlay.
    pub(crate) fn is_without_overlays(&self) -> bool {
        (OVERLAYS.read(&self.text)).is_some_and(|word| word.trim() == "never")
    }

    /// The attachment through which the domain reaches each disk that it has on NBD.
    pub(crate) fn exported(&self) -> BTreeMap<DiskName, AttachmentNumber> {
        let number = |(disk, source): &(DiskName, Source)| match source {
            Source::Nbd { export, .. } => {
                let (_, number) = self.text[export.clone()].rsplit_once('/')?;
                Some((disk.clone(), number.parse().ok()?))
            }
            Source::VhostUser(_) => None,
        };
        self.disks.iter().filter_map(number).collect()
    }

    /// The XML with each NBD disk pointed at its entry in `exports`, or `None` if that changes nothing.
    pub(crate) fn with_exports(&self, exports: &Exports) -> Option<String> {
        let mut edits = Vec::new();
        for (disk, source) in &self.disks {
            if let (Source::Nbd { export, server }, Some(new)) = (source, exports.get(disk)) {
                edits.push((export.clone(), new.name.as_str()));
                let (address, new_port) = new.address.rsplit_once(':')?;
                if let Some((name, port)) = server {
                    edits.push((name.clone(), address.trim_matches(['[', ']'])));
                    edits.push((port.clone(), new_port));
                }
            }
        }
        edits.sort_by_key(|(place, _)| place.start);
        let mut text = self.text.clone();
        for (place, value) in edits.into_iter().rev() {
            // An address comes from an agent, which must not be able to put markup in root's XML.
            text.replace_range(place, &value.replace(['<', '>', '&', '"', '\''], ""));
        }
        (text != self.text).then_some(text)
    }
}

pub(crate) fn children<'a, 'text>(
    parent: Node<'a, 'text>,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'text>> {
    parent
        .children()
        .filter(move |child| child.has_tag_name(name))
}

pub(crate) fn is_novas(domain: Node) -> bool {
    let notes = children(domain, "metadata").flat_map(|it| it.children());
    let mut namespaces = notes.filter_map(|it| it.tag_name().namespace());
    namespaces.any(|it| it.starts_with(NOVA_NAMESPACE))
}

/// Finds a domain's UEFI variables. An `<nvram>` has its file's path either as its text or in a `<source>`. libvirt
/// 9.0 adds that element only to the running domain, if it has chosen the firmware itself.
fn nvram(domain: Node) -> Option<Nvram> {
    let os = children(domain, "os").next()?;
    let name = children(domain, "name").find_map(|it| it.text());
    let usual = format!("{NVRAM_DIRECTORY}/{}_VARS.fd", name.unwrap_or_default());
    let Some(element) = children(os, "nvram").next() else {
        let is_stateless = children(os, "loader").any(|it| {
            it.attribute("stateless") == Some("yes") || it.attribute("type") == Some("rom")
        });
        let has_variables = os.attribute("firmware") == Some("efi") && !is_stateless;
        return has_variables.then(|| Nvram::File(usual.into()));
    };
    let source = children(element, "source").find_map(|it| it.attribute("file"));
    let path = source.or(element.text()).map(str::trim);
    Some(match (element.attribute("type"), path) {
        (None | Some("file"), None | Some("")) => Nvram::File(usual.into()),
        (None | Some("file"), Some(path)) => Nvram::File(path.into()),
        (Some(_), _) => Nvram::Elsewhere,
    })
}

/// Whether a device gives the guest storage that it can write: a disk or a LUN of any kind, persistent
/// memory, or a directory of the host.
pub(crate) fn is_writable(device: Node) -> bool {
    let is_storage = match device.tag_name().name() {
        "disk" => device.attribute("device") != Some("cdrom"),
        "filesystem" => device.attribute("type") != Some("ram"),
        "hostdev" => matches!(device.attribute("type"), Some("scsi" | "scsi_host")),
        "memory" => matches!(device.attribute("model"), Some("nvdimm" | "virtio-pmem")),
        _ => false,
    };
    let has = |name| children(device, name).next().is_some();
    is_storage && has("source") && !has("readonly")
}

/// Whether `<qemu:commandline>` may give the guest storage that it can write.
fn has_drive_on_command_line(domain: Node) -> bool {
    const OPTIONS: &str =
        "drive blockdev hda hdb hdc hdd fda fdb sd pflash mtdblock fsdev virtfs readconfig";
    const DEVICES: [&str; 5] = [
        "vhost-user-blk",
        "vhost-user-scsi",
        "vhost-user-fs",
        "vhost-scsi",
        "nvdimm",
    ];
    let arguments = children(domain, "commandline").flat_map(|it| children(it, "arg"));
    let arguments = Vec::from_iter(arguments.filter_map(|it| it.attribute("value")));
    arguments
        .windows(2)
        .any(|pair| match pair[0].trim_start_matches('-') {
            "device" => DEVICES.iter().any(|it| pair[1].contains(it)),
            option => {
                OPTIONS.split(' ').any(|it| it == option)
                    && !(pair[1].split(','))
                        .any(|it| ["readonly=on", "read-only=on", "media=cdrom"].contains(&it))
            }
        })
}

/// Whether QEMU reads an image format, decrypts or adds an offset between a `<disk>` element's source and the guest.
fn has_format(disk: Node) -> bool {
    let mut parts = [disk].into_iter().chain(children(disk, "source"));
    let has_layer = |part| ["encryption", "slices"].map(|it| children(part, it).next().is_some());
    children(disk, "driver").any(|it| it.attribute("type").is_some_and(|it| it != "raw"))
        || parts.any(|part| has_layer(part).contains(&true))
}

/// Whether a `<disk>` element is a writable disk in a file or on a block device.
pub(crate) fn is_local_disk(disk: Node) -> bool {
    matches!(disk.attribute("type"), Some("file" | "block" | "volume"))
        && matches!(disk.attribute("device"), None | Some("disk"))
        && children(disk, "readonly").next().is_none()
}

/// The disk that a `<disk>` element uses through an attachment, if it does.
fn source(disk: Node, vhost_dir: &Path) -> Option<(DiskName, Source)> {
    let source = children(disk, "source").next()?;
    if disk.attribute("type") == Some("vhostuser") {
        let path = Path::new(source.attribute("path")?);
        let name = path.file_name()?.to_str()?.strip_suffix(".sock")?;
        let name = name
            .parse()
            .ok()
            .filter(|_| path.parent() == Some(vhost_dir))?;
        return Some((name, Source::VhostUser(path.to_owned())));
    }
    let export = source.attribute_node("name");
    let export = export.filter(|_| source.attribute("protocol") == Some("nbd"))?;
    let (name, _) = export.value().strip_prefix("follow/")?.split_once('@')?;
    let server = children(source, "host").find_map(|host| {
        let (name, port) = (host.attribute_node("name")?, host.attribute_node("port")?);
        let is_loopback = ["localhost", "127.0.0.1", "::1"].contains(&name.value());
        (!is_loopback).then(|| (name.range_value(), port.range_value()))
    });
    let export = export.range_value();
    Some((name.parse().ok()?, Source::Nbd { export, server }))
}

#[cfg(test)]
mod tests {
    use tidewater_api::libvirt::NbdExport;

    use super::*;

    const XML: &str = "<domain><memory unit='KiB'>2048</memory><devices>
        <disk type='vhostuser'><source type='unix' path='/sockets/root.sock'/></disk>
        <disk type='vhostuser'><source type='unix' path='/spdk/other.sock'/></disk>
        <disk type='network'><source protocol='nbd' name='follow/plain'/></disk>
        <disk type='network'><source protocol='nbd' name='follow/data@1-aa/1'>
          <host name='10.0.0.1' port='10809'/></source></disk>
        <disk type='file' device='cdrom'><source file='/seed.iso'/></disk></devices></domain>";

    fn parsed() -> DomainXml {
        DomainXml::parse(XML, Path::new("/sockets/")).unwrap()
    }

    #[test]
    fn a_domain_of_novas_is_left_alone() {
        let parse = |namespace: &str| {
            let note =
                format!("<metadata><n:instance xmlns:n='{namespace}1.1'/></metadata></domain>");
            let xml = DomainXml::parse(&XML.replace("</domain>", &note), Path::new("/sockets/"));
            xml.map(|it| (it.is_novas, it.disks.is_empty())).unwrap()
        };
        assert_eq!(parse(NOVA_NAMESPACE), (true, true));
        assert_eq!(parse("urn:other:"), (false, false));
    }

    #[test]
    fn only_the_disks_that_are_used_through_attachments_count() {
        let names = ["root", "data"].map(|name| name.parse().unwrap());
        assert_eq!(parsed().disk_names(), names);
        assert_eq!(parsed().memory_bytes, 2 << 20);
    }

    #[test]
    fn a_writable_file_ties_a_domain_to_its_host_and_a_cd_rom_does_not() {
        // The socket of another vhost-user server ties a domain to its host too.
        let xml = XML.replace("/spdk/", "/sockets/");
        let local_state = |xml: &str| {
            DomainXml::parse(xml, Path::new("/sockets/"))
                .unwrap()
                .local_state
        };
        assert_eq!(local_state(&xml), None);
        assert!(local_state(&xml.replace("cdrom", "disk")).is_some());
    }

    #[test]
    fn firmware_that_libvirt_chooses_has_variables_although_no_file_is_named() {
        let parse = |loader: &str| {
            let xml = format!("<domain><name>web</name><os firmware='efi'>{loader}</os></domain>");
            let xml = DomainXml::parse(&xml, Path::new("/sockets/")).unwrap();
            (xml.nvram, xml.local_state)
        };
        let file = Nvram::File("/var/lib/libvirt/qemu/nvram/web_VARS.fd".into());
        assert_eq!(parse(""), (Some(file), Some("UEFI variables")));
        assert_eq!(parse("<loader stateless='yes'/>"), (None, None));
    }

    #[test]
    fn a_writable_drive_on_qemus_command_line_is_foreign() {
        for (option, value, is_foreign) in [
            ("-drive", "file=/lun", true),
            ("-drive", "file=/lun,readonly=on", false),
            ("-cpu", "host", false),
        ] {
            let xml = format!(
                "<domain><q:commandline xmlns:q='urn:qemu'><q:arg value='{option}'/><q:arg value='{value}'/>\
                 </q:commandline></domain>"
            );
            let xml = DomainXml::parse(&xml, Path::new("/sockets/")).unwrap();
            assert_eq!(xml.has_foreign_storage, is_foreign, "{value}");
        }
    }

    #[test]
    fn all_writable_storage_without_an_attachment_is_foreign() {
        let parse = |tag: &str, attributes: &str, content: &str| {
            let device = format!("<{tag} {attributes}>{content}</{tag}>");
            let xml = format!("<domain><devices>{device}</devices></domain>");
            let xml = DomainXml::parse(&xml, Path::new("/sockets/")).unwrap();
            (xml.has_foreign_storage, xml.local_state.is_some())
        };
        for (tag, attributes, source, is_local) in [
            ("disk", "type='block' device='lun'", "dev='/dev/sdb'", true),
            ("disk", "type='file' device='floppy'", "file='/a.img'", true),
            ("disk", "type='vhostuser'", "path='/spdk/a.sock'", true),
            ("disk", "type='network'", "protocol='rbd' name='a'", false),
            (
                "disk",
                "type='network'",
                "protocol='nbd' name='follow/a'",
                false,
            ),
            ("filesystem", "type='mount'", "dir='/srv'", true),
            ("hostdev", "type='scsi'", "", true),
            ("memory", "model='nvdimm'", "", true),
            ("memory", "model='virtio-pmem'", "", true),
        ] {
            let source = format!("<source {source}/>");
            assert_eq!(
                parse(tag, attributes, &source),
                (true, is_local),
                "{source}"
            );
            let read_only = format!("{source}<readonly/>");
            assert_eq!(parse(tag, attributes, &read_only), (false, false));
        }
        let own = "<source path='/sockets/a.sock'/>";
        assert_eq!(parse("disk", "type='vhostuser'", own), (false, false));
    }

    #[test]
    fn a_format_encryption_or_offset_on_an_export_is_noticed() {
        let is_formatted = |in_source: &str, beside: &str| {
            let xml = format!(
                "<domain><devices><disk type='network'><source protocol='nbd' name='follow/db@1-aa/1'>\
                 {in_source}</source>{beside}</disk></devices></domain>"
            );
            let xml = DomainXml::parse(&xml, Path::new("/sockets/")).unwrap();
            xml.formatted_disk.is_some()
        };
        for (in_source, beside) in [
            ("", "<driver type='qcow2'/>"),
            ("", "<encryption format='luks'/>"),
            ("<encryption format='luks'/>", ""),
            ("<slices/>", ""),
        ] {
            assert!(is_formatted(in_source, beside), "{in_source}{beside}");
            assert!(is_formatted(in_source, &format!("{beside}<readonly/>")));
        }
        assert!(!is_formatted("", "<driver type='raw'/>"));
    }

    #[test]
    fn an_export_is_replaced_with_its_server_and_nothing_else_changes() {
        let edit = |name: &str, address: &str| {
            let (name, address) = (name.to_owned(), address.to_owned());
            parsed().with_exports(&[("data".parse().unwrap(), NbdExport { name, address })].into())
        };
        let expected = XML
            .replace("1-aa/1", "7-aa/12")
            .replace("10.0.0.1", "fd00::2");
        assert_eq!(
            edit("follow/data@7-aa/12", "[fd00::2]:10809"),
            Some(expected)
        );
        assert_eq!(edit("follow/data@1-aa/1", "10.0.0.1:10809"), None);
    }
}
