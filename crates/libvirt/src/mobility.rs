//! Finds out, before anything is copied, whether a domain can migrate and what its destination must have.
//!
//! libvirt has no dry run of a migration. So a domain's own host reports what ties it there, and its
//! [`Prerequisite`]s. The leader passes those on, and every host answers whether it meets them. A doubt counts
//! as a yes, because libvirt still has the last word, and a wrong no would keep a host from being emptied.

use std::collections::BTreeMap;
use std::time::Duration;

use roxmltree::{Document, Node};
use tidewater_api::libvirt::{Prerequisite, PrerequisiteId};
use tokio::time::{Instant, timeout};

use crate::service::Service;
use crate::virsh::Virsh;
use crate::xml::{DomainXml, children, is_writable};

/// How often files are looked for again. Like the next two values, it is a judgement.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long libvirt's answer about a processor is kept. It changes only with QEMU or the microcode.
const COMPARISON_LIFETIME: Duration = Duration::from_secs(120);
/// How long a file system may take to answer. One on the network may never do so.
const FILE_TIMEOUT: Duration = Duration::from_secs(2);
/// What `statfs` gives for the local file systems on which images are kept: ext4, XFS, Btrfs, ZFS, F2FS,
/// tmpfs and overlayfs.
const LOCAL_FILE_SYSTEMS: [rustix::fs::FsWord; 7] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0xf2f5_2010,
    0x0102_1994,
    0x794c_7630,
];

/// What stands between an active domain and a live migration.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mobility {
    /// Why it can go nowhere.
    pub tie: Option<String>,
    pub prerequisites: Vec<Prerequisite>,
}

/// Why a domain that is shut off would lose something by migrating in that state.
pub(crate) fn tie_while_off(vm: &str, xml: &DomainXml, is_saved: bool) -> Option<String> {
    let state = is_saved.then_some("saved memory").or(xml.local_state)?;
    Some(format!(
        "it is shut off, and has {state} on its host, which libvirt would leave behind. Start it \
         with `virsh start {vm}`, or with `virsh restore` if it was saved to a file"
    ))
}

/// Whether `path` exists, on a file system that no other host has.
pub(crate) fn is_local(path: &std::path::Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| LOCAL_FILE_SYSTEMS.contains(&it.f_type))
}

/// What the XML of an active domain shows.
#[derive(Debug, Default)]
struct Findings {
    /// A device that can migrate only if QEMU says so.
    device: Option<&'static str>,
    /// The files that QEMU opens as it starts, and whether libvirt insists that each is on shared storage.
    files: Vec<(String, bool)>,
    processor: Option<Prerequisite>,
    has_hosts_processor: bool,
}

/// Examines the active domain `vm`, whose present XML is `xml`.
pub(crate) async fn examine(
    virsh: &Virsh,
    vm: &str,
    xml: &DomainXml,
    migrate_options: &[String],
) -> Mobility {
    let (mut found, mut mobility) = (Findings::of(&xml.text), Mobility::default());
    if let Some(disk) = &xml.formatted_disk {
        mobility.tie = Some(format!(
            "QEMU keeps an image format, encryption or an offset on {disk}. Shut the VM down to move it, \
             or give it a raw disk"
        ));
    }
    if let Some(device) = found.device {
        let question = [r#"{"execute": "query-migrate"}"#];
        let answer = virsh.on(vm, "qemu-monitor-command", &question).await;
        if answer.is_ok_and(|it| it.contains("blocked-reasons")) {
            mobility.tie = Some(format!(
                "it has {device}, with which QEMU cannot migrate it. Detach that, or shut the VM down"
            ));
        }
    }
    let overrides = |it: &String| it.starts_with("--copy-storage") || it == "--unsafe";
    for (path, must_be_shared) in found.files {
        if ask_about(&path, |it| is_local(it.as_ref())).await != Some(true) {
            continue;
        } else if !must_be_shared {
            mobility.prerequisites.push(Prerequisite::File(path));
        } else if !migrate_options.iter().any(overrides) {
            mobility.tie = Some(format!(
                "it writes to {path}, which is on its host and is not Tidewater's. Detach that, or run \
                 `tidewater vm adopt {vm}`"
            ));
        }
    }
    if let Some(Prerequisite::Processor { options, cpu }) = &mut found.processor
        && found.has_hosts_processor
    {
        let capabilities = run_with(virsh, &["domcapabilities"], options, "").await;
        *cpu = (capabilities.ok().and_then(|it| hosts_processor(&it))).unwrap_or_default();
    }
    let is_known = |it: &_| !matches!(it, Prerequisite::Processor { cpu, .. } if cpu.is_empty());
    mobility
        .prerequisites
        .extend(found.processor.filter(is_known));
    mobility
}

impl Findings {
    fn of(text: &str) -> Self {
        let Ok(document) = Document::parse(text) else {
            return Self::default();
        };
        let domain = document.root_element();
        let devices = || children(domain, "devices").flat_map(|it| it.children());
        let os = || children(domain, "os").flat_map(|it| it.children());
        let boot_files = os()
            .filter(|it| ["kernel", "initrd", "dtb", "loader"].contains(&it.tag_name().name()))
            .filter_map(|it| Some((it.text()?.to_owned(), false)));
        let kind = os().find(|it| it.has_tag_name("type"));
        let options = [
            ("virttype", domain.attribute("type")),
            ("arch", kind.and_then(|it| it.attribute("arch"))),
            ("machine", kind.and_then(|it| it.attribute("machine"))),
        ];
        let options = (options.into_iter()).filter_map(|(key, it)| Some((key.into(), it?.into())));
        let cpu = children(domain, "cpu").next();
        let mode = cpu.and_then(|it| it.attribute("mode"));
        Self {
            device: devices().find_map(doubtful_device),
            files: devices().filter_map(image).chain(boot_files).collect(),
            processor: cpu.map(|cpu| Prerequisite::Processor {
                options: options.collect(),
                cpu: model_and_features(cpu).unwrap_or_default(),
            }),
            has_hosts_processor: matches!(mode, Some("host-passthrough" | "maximum")),
        }
    }
}

/// Describes a device that is a part of the host. libvirt itself takes USB devices and teamed cards out of a
/// guest that migrates.
fn doubtful_device(device: Node) -> Option<&'static str> {
    match (device.tag_name().name(), device.attribute("type")) {
        _ if children(device, "teaming").next().is_some() => None,
        ("hostdev", Some("usb")) => None,
        ("hostdev", _) | ("interface", Some("hostdev" | "vdpa")) => Some("a passed-through device"),
        ("filesystem", _) => Some("a directory of its host"),
        ("shmem", _) => Some("memory that it shares with its host"),
        _ => None,
    }
}

/// The file behind a `<disk>`, unless libvirt would migrate without it, and whether only this guest may write it.
fn image(device: Node) -> Option<(String, bool)> {
    let source = children(device, "source").find(|_| device.has_tag_name("disk"))?;
    let is_needed = (source.attribute("startupPolicy")).is_none_or(|it| it == "mandatory");
    let is_exclusive = is_writable(device) && children(device, "shareable").next().is_none();
    is_needed.then_some((source.attribute("file")?.to_owned(), is_exclusive))
}

/// A `<cpu>` with only the model and the features in `parent`, so that domains of any size share it.
fn model_and_features(parent: Node) -> Option<String> {
    let model = children(parent, "model").next()?;
    let parts = [model].into_iter().chain(children(parent, "feature"));
    let parts = String::from_iter(parts.map(|it| &parent.document().input_text()[it.range()]));
    Some(format!("<cpu mode='custom' match='exact'>{parts}</cpu>"))
}

/// The host's own processor, from what `virsh domcapabilities` prints.
fn hosts_processor(capabilities: &str) -> Option<String> {
    let document = Document::parse(capabilities).ok()?;
    let mut modes = document.descendants().filter(|it| it.has_tag_name("mode"));
    model_and_features(modes.find(|it| it.attribute("name") == Some("host-model"))?)
}

/// Runs a command with the `options` of a [`Prerequisite::Processor`]. They come from another host, so only
/// those are passed on that cannot name a program.
async fn run_with(
    virsh: &Virsh,
    command: &[&str],
    options: &BTreeMap<String, String>,
    input: &str,
) -> Result<String, String> {
    let flag = |key| Some(format!("--{key}={}", options.get(key)?));
    let flags = ["virttype", "arch", "machine"].map(flag);
    let flags = flags.iter().flatten().map(String::as_str);
    let args = Vec::from_iter(command.iter().copied().chain(flags));
    virsh.run_with_input(&args, input).await
}

/// Asks a `question` about a file, unless its file system does not answer.
async fn ask_about(path: &str, question: fn(&str) -> bool) -> Option<bool> {
    // A thread that hangs keeps this, so that no others join it.
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let path = path.to_owned();
    let answer = async {
        let turn = TURN.lock().await;
        tokio::task::spawn_blocking(move || (question(&path), turn).0).await
    };
    timeout(FILE_TIMEOUT, answer).await.ok()?.ok()
}

async fn is_met(virsh: &Virsh, prerequisite: &Prerequisite) -> bool {
    match prerequisite {
        Prerequisite::File(path) => {
            ask_about(path, |path| !matches!(std::fs::exists(path), Ok(false))).await != Some(false)
        }
        Prerequisite::Processor { options, cpu } => {
            let command = ["hypervisor-cpu-compare", "--file", "/dev/stdin", "--error"];
            let refusals = ["incompatible", "is not supported by emulator"];
            let answer = run_with(virsh, &command, options, cpu).await;
            !answer.is_err_and(|why| refusals.iter().any(|it| why.contains(it)))
        }
    }
}

/// Answers the questions in the orders, for as long as the service runs.
pub(crate) async fn keep_answering(service: &Service) {
    let mut orders = service.orders.subscribe();
    let mut known = BTreeMap::<PrerequisiteId, (bool, Instant)>::new();
    loop {
        let questions = orders.borrow_and_update().questions.clone();
        known.retain(|id, _| questions.contains_key(id));
        for (id, question) in &questions {
            let is_recent = (known.get(id)).is_some_and(|it| it.1.elapsed() < COMPARISON_LIFETIME);
            if !is_recent || matches!(question, Prerequisite::File(_)) {
                known.insert(
                    *id,
                    (is_met(&service.virsh, question).await, Instant::now()),
                );
            }
        }
        let answers = BTreeMap::from_iter(known.iter().map(|(id, (is_met, _))| (*id, *is_met)));
        if service.answers.send_replace(answers.clone()) != answers {
            service.survey_due.notify_one();
        }
        let _elapsed = timeout(LOOK_INTERVAL, orders.changed()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_devices(devices: &str) -> Findings {
        Findings::of(&format!("<domain><devices>{devices}</devices></domain>"))
    }

    #[test]
    fn an_iso_is_needed_unless_it_is_optional_or_ejected() {
        let cdrom = |source| with_devices(&format!("<disk device='cdrom'>{source}</disk>")).files;
        assert_eq!(cdrom("<source file='/a.iso'/>"), [("/a.iso".into(), false)]);
        assert_eq!(
            cdrom("<source file='/a.iso' startupPolicy='optional'/>"),
            []
        );
        assert_eq!(cdrom("<source index='3'/>"), []);
    }

    #[test]
    fn qemu_is_asked_about_passed_through_devices_that_libvirt_does_not_unplug() {
        for (device, is_doubtful) in [
            ("<hostdev type='pci'/>", true),
            ("<interface type='hostdev'/>", true),
            ("<interface type='hostdev'><teaming/></interface>", false),
            ("<hostdev type='usb'/>", false),
            ("<interface type='bridge'/>", false),
        ] {
            assert_eq!(
                with_devices(device).device.is_some(),
                is_doubtful,
                "{device}"
            );
        }
    }

    #[test]
    fn domains_of_any_size_ask_the_same_question_about_one_kind_of_processor() {
        let question = |inside: &str| {
            let xml = format!("<domain type='kvm'><cpu><model>EPYC</model>{inside}</cpu></domain>");
            Findings::of(&xml).processor.unwrap().id()
        };
        assert_eq!(question("<topology cores='8'/>"), question(""));
        assert_ne!(question("<feature name='avx512f'/>"), question(""));
    }
}
