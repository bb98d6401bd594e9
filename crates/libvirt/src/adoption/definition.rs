//! What an adoption reads from a domain's XML, and how it rewrites the stored definition.
//!
//! Edits replace ranges of the text, so everything else in a definition stays exactly as it was.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use roxmltree::{Document, Node};
use tidewater_ownership::{DiskId, DiskName};

use super::renamed::Renamed;
use crate::virsh::Outcome;
use crate::xml::{is_local_disk, is_novas};

/// The agent puts a disk's NBD socket beside its vhost-user socket, and these extensions differ.
pub(super) const NBD_EXTENSION: &str = "nbd";
const VHOST_EXTENSION: &str = "sock";

/// For how long QEMU holds the guest's requests while the agent is away. A pause is better than an
/// error, so this is far longer than a restart of the agent takes.
const RECONNECT_SECONDS: u32 = 600;

/// The XML namespace of the note that says for which disk an adoption has paused a domain.
pub(super) const NAMESPACE: &str = "urn:tidewater:adoption";

/// The XML namespace of the note that lists the disks to which a running domain has been switched.
pub(super) const ADOPTED_NAMESPACE: &str = "urn:tidewater:adopted";

/// The children of a `<disk>` that a vhost-user disk keeps.
const KEPT: [&str; 5] = ["target", "boot", "alias", "address", "acpi"];
/// The children of a `<disk>` that only describe its old storage.
const REPLACED: [&str; 3] = ["driver", "source", "backingStore"];
/// The settings of a `<disk>` that a Tidewater disk cannot have, either now or after the next boot.
const UNSUPPORTED: [&str; 3] = ["encryption", "shareable", "transient"];

/// How far the adoption of one of a running domain's disks has got.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The guest uses its original storage, and nothing is being copied.
    Original,
    /// QEMU is copying the original to the Tidewater disk.
    Copying,
    /// The copy has caught up, and QEMU goes on copying what the guest writes.
    Mirroring,
    /// The guest uses the Tidewater disk.
    Switched,
}

/// What a domain's note says of the switch that is under way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PauseNote {
    pub target: String,
    /// The disk that replaces the target's original. It is `None` while a copy begins, and in an earlier
    /// version's note.
    pub disk: Option<DiskId>,
    /// Whether the adoption has paused the guest. Otherwise it was paused already, and stays so.
    pub was_running: bool,
}

impl PauseNote {
    pub(super) fn to_xml(&self) -> String {
        let id = self.disk.map(|id| id.to_string()).unwrap_or_default();
        let (target, resume) = (escape(&self.target), self.was_running);
        format!("<paused disk='{target}' id='{id}' resume='{resume}'/>")
    }
}

/// A domain's XML, either that of its running QEMU or its stored definition.
#[derive(Debug)]
pub(super) struct Definition<'a>(Document<'a>);

impl<'a> Definition<'a> {
    pub(super) fn parse(xml: &'a str) -> Outcome<Self> {
        let document = Document::parse(xml);
        (document.map(Self)).map_err(|error| format!("cannot read libvirt's XML: {error}"))
    }

    /// The targets, such as `vda`, of the writable disks that are on this host's own storage.
    pub(super) fn local_disks(&self) -> Vec<String> {
        let local = self.disks().filter(|disk| is_local_disk(*disk));
        local.filter_map(target_of).map(String::from).collect()
    }

    /// Refuses a running disk whose guest would find something else after its next boot from
    /// `stored`, once that has been rewritten.
    pub(super) fn check(&self, target: &str, stored: &Self) -> Outcome<()> {
        let running =
            (self.disk(target)).ok_or_else(|| format!("it no longer has a disk {target}"))?;
        let disk = stored.disk(target);
        let mut settings = (running.descendants()).chain(disk.iter().flat_map(Node::descendants));
        if let Some(setting) = settings.find(|it| is_one_of(*it, &UNSUPPORTED)) {
            let setting = setting.tag_name().name();
            return Err(format!(
                "Tidewater has no equivalent of {target}'s <{setting}>"
            ));
        }
        // The guest has laid its data out for these sectors, whatever the stored definition says by now.
        let sector = child(running, "blockio").and_then(|it| it.attribute("logical_block_size"));
        if let Some(bytes) = sector.filter(|bytes| *bytes != "512") {
            return Err(format!(
                "{target} has sectors of {bytes} bytes, and Tidewater's have 512, so the guest would \
                 misread its partition table at its next boot. Leave <blockio> as it is, and copy the \
                 data to a new disk from inside the guest"
            ));
        }
        let location = |disk| {
            let source = child(disk, "source");
            ["file", "dev", "pool", "volume"].map(|name| source.and_then(|it| it.attribute(name)))
        };
        let mut alike = (stored.disks()).filter(|it| location(*it) == location(running));
        if let Some(other) = alike.find_map(|it| target_of(it).filter(|it| *it != target)) {
            return Err(format!(
                "its stored definition has the storage of {target} as {other}. Restart the VM first"
            ));
        }
        let Some(disk) = disk else {
            return Err(format!(
                "its stored definition has no disk {target}. Add the disk to that definition, or \
                 detach it"
            ));
        };
        if location(running) != location(disk) {
            return Err(format!(
                "its stored definition gives {target} other storage than it is running on"
            ));
        }
        let bus = child(disk, "target").and_then(|target| target.attribute("bus"));
        if bus != Some("virtio") {
            return Err(format!(
                "{target} is on the {} bus, and Tidewater serves only virtio disks to libvirt",
                bus.unwrap_or("default")
            ));
        }
        let unknown = (disk.children().filter(Node::is_element))
            .find(|setting| !is_one_of(*setting, &KEPT) && !is_one_of(*setting, &REPLACED));
        match unknown.map(|it| it.tag_name().name()) {
            None => Ok(()),
            Some(setting) => Err(format!(
                "{target} has <{setting}>, which a vhost-user disk cannot keep. If the guest can do \
                 without it from its next boot on, remove it with `virsh edit`"
            )),
        }
    }

    /// The stage of the running domain's disk `target`, which is to be served at `socket`.
    pub(super) fn stage(&self, target: &str, socket: &Path) -> Outcome<Stage> {
        let disk =
            (self.disk(target)).ok_or_else(|| format!("it no longer has a disk {target}"))?;
        let is_on_socket = |storage| vhost_socket_of(storage).is_some_and(|used| used == socket);
        match child(disk, "mirror") {
            _ if is_on_socket(disk) => Ok(Stage::Switched),
            None => Ok(Stage::Original),
            Some(mirror) if !is_on_socket(mirror) => {
                Err(format!("{target} has a block job that is not Tidewater's"))
            }
            Some(mirror) if mirror.attribute("ready") == Some("yes") => Ok(Stage::Mirroring),
            Some(_) => Ok(Stage::Copying),
        }
    }

    /// The vhost-user socket of the Tidewater disk that `target` uses, if it uses one.
    pub(super) fn socket(&self, target: &str) -> Option<PathBuf> {
        vhost_socket_of(self.disk(target)?)
    }

    /// The export of the Tidewater disk that QEMU is copying or mirroring `target` to, if it is.
    pub(super) fn copy_export(&self, target: &str) -> Option<&str> {
        let mirror = child(self.disk(target)?, "mirror")?;
        vhost_socket_of(mirror)?;
        child(mirror, "source")?.attribute("name")
    }

    /// Whether QEMU passes on the discards of `target`. libvirt gives its copy the same setting.
    pub(super) fn discards(&self, target: &str) -> bool {
        let driver = self.disk(target).and_then(|disk| child(disk, "driver"));
        driver.is_some_and(|driver| driver.attribute("discard") == Some("unmap"))
    }

    /// Whether libvirt has told QEMU to switch `target` to its copy, and has yet to hear the result.
    pub(super) fn is_pivoting(&self, target: &str) -> bool {
        let mirror = self.disk(target).and_then(|disk| child(disk, "mirror"));
        mirror.is_some_and(|mirror| mirror.attribute("ready") == Some("pivot"))
    }

    /// The note that the domain carries while one of its disks is being switched.
    pub(super) fn pause_note(&self) -> Option<PauseNote> {
        let mut notes = child(self.0.root_element(), "metadata")?.children();
        let note = notes.find(|note| note.has_tag_name((NAMESPACE, "paused")))?;
        Some(PauseNote {
            target: note.attribute("disk")?.to_owned(),
            disk: note.attribute("id").and_then(|id| id.parse().ok()),
            was_running: note.attribute("resume") != Some("false"),
        })
    }

    /// The target and the name of each disk to which this running domain has been switched.
    fn adopted(&self) -> impl Iterator<Item = (&str, &str)> {
        let metadata = child(self.0.root_element(), "metadata");
        (metadata.into_iter().flat_map(|it| it.descendants()))
            .filter(|note| note.has_tag_name((ADOPTED_NAMESPACE, "disk")))
            .filter_map(|note| note.attribute("target").zip(note.attribute("name")))
    }

    /// The note of the adopted disks with `target` added, if QEMU has that on NBD and the note lacks it.
    pub(super) fn adopted_note_with(&self, target: &str) -> Option<String> {
        let name = nbd_disk_of(self.disk(target)?)?;
        if self.adopted().any(|known| known == (target, name)) {
            return None;
        }
        let others = self.adopted().filter(|(known, _)| *known != target);
        Some(adopted_note(others.chain([(target, name)])))
    }

    /// The note of the adopted disks without those that have been unplugged, if any has.
    pub(super) fn adopted_note_without_unplugged(&self) -> Option<String> {
        let is_plugged = |(target, _): &(&str, &str)| self.disk(target).is_some();
        (!self.adopted().all(|it| is_plugged(&it)))
            .then(|| adopted_note(self.adopted().filter(is_plugged)))
    }

    /// The targets that QEMU has on a disk's NBD socket, and that the note of the adopted disks lacks.
    pub(super) fn unnoted_targets(&self) -> Vec<&str> {
        let targets = (self.0.descendants()).filter(|it| it.has_tag_name("target"));
        let targets = targets.filter_map(|it| it.attribute("dev"));
        Vec::from_iter(targets.filter(|it| self.adopted_note_with(it).is_some()))
    }

    /// The Tidewater disk at each target that QEMU has on NBD. Nova's domains are left alone.
    pub(super) fn nbd_disks(&self) -> Renamed {
        let named = |disk| {
            Some((
                target_of(disk)?.to_owned(),
                nbd_disk_of(disk)?.parse().ok()?,
            ))
        };
        let is_own = !is_novas(self.0.root_element());
        self.disks().filter(|_| is_own).filter_map(named).collect()
    }

    /// Like [`Self::nbd_disks`], for those that lie under a writable overlay.
    pub(super) fn buried_disks(&self) -> Renamed {
        let named = |disk: Node| {
            let mut layers = disk
                .descendants()
                .filter(|it| it.has_tag_name("backingStore"));
            Some((
                target_of(disk)?.to_owned(),
                layers.find_map(nbd_disk_of)?.parse().ok()?,
            ))
        };
        self.disks()
            .filter(|it| crate::xml::is_writable(*it))
            .filter_map(named)
            .collect()
    }

    /// Whether `target` has been unplugged from this running domain, or is on the same export and server as in `stored`.
    pub(super) fn agrees_with(&self, stored: &Self, target: &str) -> bool {
        let Some(disk) = self.disk(target) else {
            return true;
        };
        let place = |disk| {
            let server = child(disk, "source").and_then(|it| child(it, "host"));
            let server = ["name", "port", "socket"].map(|it| server?.attribute(it));
            (export_of(disk), server)
        };
        nbd_disk_of(disk).is_some() && Some(place(disk)) == stored.disk(target).map(place)
    }

    /// Whether this running domain and `stored` have both been put on the same file or device at `target`.
    pub(super) fn shares_overlay_with(&self, stored: &Self, target: &str) -> bool {
        let path = |domain: &Self| {
            let source = child(domain.disk(target)?, "source")?;
            let path = source.attribute("file").or(source.attribute("dev"));
            path.map(str::to_owned)
        };
        path(self).is_some_and(|running| path(stored) == Some(running))
    }

    /// Each disk that is adopted or `renamed` and whose target is still there, with the storage that has taken its
    /// place, if any has.
    pub(super) fn bypasses(&self, renamed: &Renamed) -> Vec<(DiskName, Option<String>)> {
        let bypass = |(target, name): (&str, &str)| {
            let disk = self.disk(target);
            // The note may have been copied into a stored definition, where it means nothing.
            let disk = disk.filter(|disk| disk.attribute("type") != Some("vhostuser"))?;
            let storage = (nbd_disk_of(disk) != Some(name)).then(|| {
                let mut places = ["file", "dev", "name", "volume"].into_iter();
                let place = places.find_map(|it| child(disk, "source")?.attribute(it));
                place.unwrap_or(target).to_owned()
            });
            Some((name.parse().ok()?, storage))
        };
        let renamed = (renamed.iter()).map(|(target, disk)| (target.as_str(), disk.as_str()));
        let watched = BTreeMap::from_iter(renamed.chain(self.adopted()));
        watched.into_iter().filter_map(bypass).collect()
    }

    /// Whether QEMU waits for the agent when the connection of `target` breaks. libvirt before
    /// 9.2 silently drops that setting from an NBD disk.
    pub(super) fn reconnects(&self, target: &str) -> bool {
        let source = self.disk(target).and_then(|disk| child(disk, "source"));
        source.is_none_or(|source| child(source, "reconnect").is_some())
    }

    /// This definition with `target` on the vhost-user `socket`, and with the shared memory that
    /// vhost-user needs. It is `None` if the definition has no such disk, or is like that already.
    pub(super) fn on_vhost_user(&self, target: &str, socket: &Path) -> Option<String> {
        let disk = self.disk(target);
        let disk = disk.filter(|disk| disk.attribute("type") != Some("vhostuser"))?;
        let mut edits = [
            (disk.range(), self.vhost_user_disk(disk, socket)),
            self.shared_memory()?,
        ];
        edits.sort_by_key(|(range, _)| std::cmp::Reverse(range.start));
        let mut xml = self.0.input_text().to_owned();
        for (range, text) in edits {
            xml.replace_range(range, &text);
        }
        Some(xml)
    }

    fn vhost_user_disk(&self, disk: Node, socket: &Path) -> String {
        let model = disk.attribute("model");
        let model = model.map_or_else(String::new, |model| format!(" model='{}'", escape(model)));
        let socket = escape(&socket.to_string_lossy());
        let kept = self.text_of(disk.children().filter(|it| is_one_of(*it, &KEPT)));
        format!(
            "<disk type='vhostuser' device='disk'{model}><driver name='qemu' type='raw'/>\
             <source type='unix' path='{socket}'><reconnect enabled='yes' timeout='1'/></source>\
             {kept}</disk>"
        )
    }

    /// The edit that makes the domain's memory shared, and keeps its other settings.
    fn shared_memory(&self) -> Option<(Range<usize>, String)> {
        let domain = self.0.root_element();
        let backing = child(domain, "memoryBacking");
        let kept: Vec<_> = (backing.iter().flat_map(Node::children))
            .filter(|it| !it.has_tag_name("access") && it.attribute("type") != Some("anonymous"))
            .collect();
        let has_source = (kept.iter()).any(|it| is_one_of(*it, &["source", "hugepages"]));
        let source = match has_source {
            true => "",
            false => "<source type='memfd'/>",
        };
        let kept = self.text_of(kept.into_iter());
        let before_devices = child(domain, "devices")?.range().start;
        Some((
            backing.map_or(before_devices..before_devices, |backing| backing.range()),
            format!("<memoryBacking>{kept}{source}<access mode='shared'/></memoryBacking>"),
        ))
    }

    fn text_of<'n>(&self, nodes: impl Iterator<Item = Node<'n, 'n>>) -> String {
        nodes.map(|it| &self.0.input_text()[it.range()]).collect()
    }

    fn disks(&self) -> impl Iterator<Item = Node<'_, '_>> {
        let devices = child(self.0.root_element(), "devices");
        (devices.into_iter().flat_map(|devices| devices.children()))
            .filter(|device| device.has_tag_name("disk"))
    }

    fn disk(&self, target: &str) -> Option<Node<'_, '_>> {
        self.disks().find(|disk| target_of(*disk) == Some(target))
    }
}

/// The note that lists these targets, each with the name of its adopted disk.
fn adopted_note<'a>(disks: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let disks = disks.map(|(target, name)| {
        let (target, name) = (escape(target), escape(name));
        format!("<disk target='{target}' name='{name}'/>")
    });
    format!("<adopted>{}</adopted>", String::from_iter(disks))
}

/// The destination that `virsh blockcopy` is given: `export`, on the NBD socket beside `socket`.
/// Without `discard`, QEMU would write out every hole of the original.
pub(super) fn copy_destination(socket: &Path, export: &str) -> String {
    let socket = escape(&socket.with_extension(NBD_EXTENSION).to_string_lossy());
    format!(
        "<disk type='network'><driver type='raw' discard='unmap'/>\
         <source protocol='nbd' name='{}'><host transport='unix' socket='{socket}'/>\
         <reconnect delay='{RECONNECT_SECONDS}'/></source></disk>",
        escape(export)
    )
}

/// The vhost-user socket of the Tidewater disk that a `<disk>` or a `<mirror>` uses, whether it uses
/// that socket or the NBD socket beside it.
fn vhost_socket_of(storage: Node) -> Option<PathBuf> {
    let source = child(storage, "source")?;
    if storage.attribute("type") == Some("vhostuser") {
        return source.attribute("path").map(PathBuf::from);
    }
    let socket = Path::new(child(source, "host")?.attribute("socket")?);
    let is_tidewaters =
        source.attribute("name")?.starts_with("follow/") && socket.extension()? == NBD_EXTENSION;
    is_tidewaters.then(|| socket.with_extension(VHOST_EXTENSION))
}

/// The name of the Tidewater disk that a `<disk>` writes to over NBD.
fn nbd_disk_of<'a>(disk: Node<'a, '_>) -> Option<&'a str> {
    Some(export_of(disk)?.strip_prefix("follow/")?.split_once('@')?.0)
}

fn export_of<'a>(disk: Node<'a, '_>) -> Option<&'a str> {
    child(disk, "source")?.attribute("name")
}

fn child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|child| child.has_tag_name(name))
}

fn target_of<'a>(disk: Node<'a, '_>) -> Option<&'a str> {
    child(disk, "target")?.attribute("dev")
}

fn is_one_of(node: Node, names: &[&str]) -> bool {
    names.contains(&node.tag_name().name())
}

fn escape(attribute: &str) -> String {
    (attribute.replace('&', "&amp;").replace('<', "&lt;")).replace('\'', "&apos;")
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOCKET: &str = "/run/vhost/web.v2-vda.sock";
    const ORIGINAL: &str = "<driver name='qemu' type='qcow2' cache='none'/>\
        <source file='/images/web.qcow2'/><target dev='vda' bus='virtio'/><boot order='1'/>";

    fn domain(memory: &str, disk: &str) -> String {
        format!(
            "<domain><name>web</name>{memory}<devices><disk type='file' device='disk'>{disk}</disk>\
             <disk type='file' device='cdrom'><target dev='hda'/><readonly/></disk>\
             <graphics type='vnc' passwd='secret'/></devices></domain>"
        )
    }

    fn rewritten(xml: &str) -> Option<String> {
        (Definition::parse(xml).unwrap()).on_vhost_user("vda", SOCKET.as_ref())
    }

    #[test]
    fn a_rewritten_definition_changes_only_the_disk_and_the_memory() {
        let before = domain("", ORIGINAL);
        assert_eq!(Definition::parse(&before).unwrap().local_disks(), ["vda"]);
        let after = rewritten(&before).unwrap();
        let stage = Definition::parse(&after)
            .unwrap()
            .stage("vda", SOCKET.as_ref());
        assert_eq!(stage, Ok(Stage::Switched));
        for kept in [
            "<boot order='1'/>",
            "passwd='secret'",
            "device='cdrom'",
            "'memfd'",
        ] {
            assert!(after.contains(kept), "{after}");
        }
        assert!(
            !after.contains("qcow2") && !after.contains("cache"),
            "{after}"
        );
        assert_eq!(rewritten(&after), None);
    }

    fn on_nbd(disk: &str, server: &str) -> String {
        let source =
            format!("<source name='follow/{disk}@1-aa/1'><host name='{server}'/></source>");
        format!("{source}<target dev='vdb'/>")
    }

    #[test]
    fn two_names_of_one_server_are_different_storage() {
        let [named, numbered] = ["ash", "10.0.0.1"].map(|it| domain("", &on_nbd("data", it)));
        let [named, numbered] = [&named, &numbered].map(|it| Definition::parse(it).unwrap());
        assert!(named.agrees_with(&named, "vdb"));
        assert!(!named.agrees_with(&numbered, "vdb"));
    }

    #[test]
    fn an_unplugged_disk_is_not_bypassed_by_the_next_one_at_its_target() {
        let noted = |note: &str, disk: &str| {
            let note = note.replace("<adopted>", "<adopted xmlns='urn:tidewater:adopted'>");
            domain(&format!("<metadata>{note}</metadata>"), disk)
        };
        let unplugged = noted(&adopted_note([("vdb", "data")].into_iter()), ORIGINAL);
        let unplugged = Definition::parse(&unplugged).unwrap();
        let note = unplugged.adopted_note_without_unplugged().unwrap();
        let refilled = noted(&note, &on_nbd("spare", "ash"));
        let refilled = Definition::parse(&refilled).unwrap();
        assert_eq!(refilled.bypasses(&Renamed::new()), []);
        assert_eq!(refilled.adopted_note_without_unplugged(), None);
    }

    #[test]
    fn huge_pages_stay_and_become_shared() {
        let memory = "<memoryBacking><hugepages/><access mode='private'/></memoryBacking>";
        let after = rewritten(&domain(memory, ORIGINAL)).unwrap();
        assert!(
            after.contains("<memoryBacking><hugepages/><access mode='shared'/></memoryBacking>")
        );
    }

    #[test]
    fn a_disk_that_the_next_boot_would_see_differently_is_refused() {
        let running = domain("", ORIGINAL);
        let running = Definition::parse(&running).unwrap();
        let check =
            |disk: &str| running.check("vda", &Definition::parse(&domain("", disk)).unwrap());
        assert_eq!(check(ORIGINAL), Ok(()));
        for (disk, reason) in [
            (ORIGINAL.replace("virtio", "scsi"), "scsi bus"),
            (ORIGINAL.replace("web.qcow2", "next.qcow2"), "other storage"),
            (format!("{ORIGINAL}<serial>a1</serial>"), "<serial>"),
            (format!("{ORIGINAL}<shareable/>"), "<shareable>"),
            (
                ORIGINAL.replace("2'/><t", "2'><encryption/></source><t"),
                "<encryption>",
            ),
        ] {
            assert!(check(&disk).unwrap_err().contains(reason), "{disk}");
        }
    }

    fn checked(running: &str, stored: &str) -> Outcome<()> {
        let (running, stored) = (domain("", running), domain("", stored));
        let stored = Definition::parse(&stored).unwrap();
        Definition::parse(&running).unwrap().check("vda", &stored)
    }

    #[test]
    fn a_disk_that_the_stored_definition_has_under_another_target_or_not_at_all_is_refused() {
        let renamed = ORIGINAL.replace("vda", "vdb");
        let twice = format!("{ORIGINAL}</disk><disk type='file'>{renamed}");
        for (stored, reason) in [
            (&renamed, "as vdb"),
            (&twice, "as vdb"),
            (&renamed.replace("web", "other"), "no disk vda"),
        ] {
            let refusal = checked(ORIGINAL, stored).unwrap_err();
            assert!(refusal.contains(reason), "{refusal}");
        }
    }

    #[test]
    fn a_disk_that_is_encrypted_or_shared_only_in_the_running_domain_is_refused() {
        for running in [
            ORIGINAL.replace("2'/><t", "2'><encryption/></source><t"),
            format!("{ORIGINAL}<shareable/>"),
        ] {
            let refusal = checked(&running, ORIGINAL).unwrap_err();
            assert!(refusal.contains("no equivalent"), "{refusal}");
        }
        // The documents let an operator remove this setting without a restart.
        let with_serial = format!("{ORIGINAL}<serial>a1</serial>");
        assert_eq!(checked(&with_serial, ORIGINAL), Ok(()));
    }

    #[test]
    fn a_disk_whose_guest_sees_larger_sectors_is_refused_whatever_is_stored() {
        let with = |sizes: &str| format!("{ORIGINAL}<blockio {sizes}/>");
        let large = with("logical_block_size='4096'");
        for stored in [&large, ORIGINAL] {
            let refusal = checked(&large, stored).unwrap_err();
            assert!(refusal.contains("sectors of 4096 bytes"), "{refusal}");
        }
        let usual = with("logical_block_size='512' physical_block_size='4096'");
        assert_eq!(checked(&usual, ORIGINAL), Ok(()));
    }

    #[test]
    fn only_a_copy_to_this_disks_socket_is_taken_for_the_adoptions() {
        let stage = |socket: &str, ready: &str| {
            let destination = copy_destination(socket.as_ref(), "follow/web@1-2/3")
                .replace("<disk ", &format!("<mirror {ready} "))
                .replace("</disk>", "</mirror>");
            let xml = domain("", &format!("{ORIGINAL}{destination}"));
            Definition::parse(&xml)
                .unwrap()
                .stage("vda", SOCKET.as_ref())
        };
        assert_eq!(stage(SOCKET, ""), Ok(Stage::Copying));
        assert_eq!(stage(SOCKET, "ready='yes'"), Ok(Stage::Mirroring));
        assert!(stage("/run/vhost/db.sock", "ready='yes'").is_err());
    }
}
