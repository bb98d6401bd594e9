//! A backup program, which takes one incremental backup after another while the disk's operator moves and
//! promotes it. It reads each dirty bitmap with `nbdinfo`.

use std::{ops::Range, process::Command, time::Duration};

use anyhow::{Context, Result};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_rig::Run;

use crate::{
    harness::{Harness, Phase, Subject, may_fail, sleep_ms},
    history::{Connection, Export, Order, SECTORS, Span},
    session::Session,
};

/// How long the program waits for an NBD response. This is a judgement.
const TIMEOUT: Duration = Duration::from_secs(5);

/// A backup that `backup begin` has given out.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Backup {
    /// The period in which that command ran.
    pub span: Span,
    /// The name of its NBD export.
    pub export: String,
    /// The position of the backup that `--since` named, in the disk's list of backups.
    pub since: Option<usize>,
    /// Whether the command said that the changes since then are known.
    pub is_incremental: bool,
    /// The connection that has read all of it, if one has.
    pub image: Option<Connection>,
    /// The sectors that its dirty bitmap does not mark, if that has been read.
    pub unmarked: Vec<Range<u32>>,
}

const NAMES: [&str; 3] = ["red", "green", "blue"];

/// Gives up every backup that is open. The operators must have been stopped.
pub(crate) fn abandon_all(harness: &Harness) {
    for subject in harness.subjects() {
        for name in NAMES {
            harness
                .ask(|cli| cli.run(&["backup", "end", &subject.name, "--name", name, "--abandon"]));
        }
    }
}

/// Takes backups for as long as the disk is in use.
pub(crate) fn keep_backing_up(harness: &Harness, subject: &Subject, mut random: Rng) {
    let mut base = None;
    while subject.is_in_use() {
        let (phase, permit) = harness.await_permit();
        if phase == Phase::Over {
            return;
        }
        // Names are used again, so a record of changes must not be found by its name alone.
        let is_free = |name: &&str| base.is_none_or(|(_, taken)| taken != *name);
        let names = Vec::from_iter(NAMES.into_iter().filter(is_free));
        let name = names[random.usize(..names.len())];
        let end = |flags: &[&str]| {
            let arguments = [&["backup", "end", &subject.name, "--name", name], flags].concat();
            let order = Order::Other(arguments.join(" "));
            harness.order(&subject.name, order, |cli| cli.run(&arguments))
        };
        match take(harness, subject, name, base, &mut random) {
            // A backup that was read to its end may be named as a base, even if it has been given up since.
            Ok(index) if random.u8(..8) > 0 => {
                may_fail(end(&[]));
                base = Some((index, name));
            }
            _ => may_fail(end(&["--abandon"])),
        }
        drop(permit);
        sleep_ms(random.u64(..600));
    }
}

/// Begins and reads the backup `name`, and returns its position in the disk's list. `base` has the
/// position and the name of the backup before.
fn take(
    harness: &Harness,
    subject: &Subject,
    name: &str,
    base: Option<(usize, &str)>,
    random: &mut Rng,
) -> Result<usize> {
    let mut arguments = vec!["backup", "begin", &subject.name, "--name", name];
    arguments.extend(base.iter().flat_map(|(_, since)| ["--since", since]));
    let (order, start) = (Order::Other(arguments.join(" ")), harness.now());
    let begun: Value = harness.order(&subject.name, order, |cli| cli.json(&arguments))?;
    let shown = &begun["disks"][0];
    let uri = shown["uri"].as_str().context("no URI")?;
    let backup = Backup {
        span: harness.since(start),
        export: uri.splitn(4, '/').last().context("no export")?.into(),
        since: base.map(|(index, _)| index),
        is_incremental: shown["changed_bytes"].is_u64(),
        image: None,
        unmarked: Vec::new(),
    };
    let index = harness.record(&subject.name, |history| {
        history.backups.push(backup);
        history.backups.len() - 1
    });

    // Guests overwrite the instant meanwhile.
    sleep_ms(random.u64(..400));
    let host = shown["host"].as_str().context("no host")?;
    let mut session = Session::open(harness, subject, host, Export::Backup(index), TIMEOUT)?;
    let read = session.read_all();
    let image = session.take_record();
    harness.record(&subject.name, |history| {
        history.backups[index].image = read.is_ok().then(|| image.clone());
        history.add_connection(image);
    });
    read?;
    if let Some((_, since)) = base {
        let unmarked = unmarked(harness, subject, uri, since)?;
        harness.record(&subject.name, |history| {
            history.backups[index].unmarked = unmarked;
        });
    }
    Ok(index)
}

/// Returns the guests' sectors that the export at `uri` shows as unchanged since the backup `since`.
fn unmarked(
    harness: &Harness,
    subject: &Subject,
    uri: &str,
    since: &str,
) -> Result<Vec<Range<u32>>> {
    let uri = match (harness.issuer)(&subject.name)? {
        Some(directory) => format!("{uri}?tls-certificates={}", directory.display()),
        None => uri.into(),
    };
    let map = format!("--map=qemu:dirty-bitmap:{since}");
    let arguments = ["10", "nbdinfo", "--json", &map, &uri];
    let extents: Vec<Value> =
        serde_json::from_str(&Command::new("timeout").args(arguments).run()?)?;
    let sectors = Vec::from_iter(0..SECTORS);
    let first_from = |offset| {
        let count = sectors.partition_point(|sector| subject.layout.offset(*sector) < offset);
        u32::try_from(count).expect("there are few sectors")
    };
    let clean = extents.iter().filter(|extent| extent["type"] == 0);
    let ranges = clean.filter_map(|extent| {
        let offset = extent["offset"].as_u64()?;
        Some(first_from(offset)..first_from(offset + extent["length"].as_u64()?))
    });
    Ok(ranges.filter(|range| !range.is_empty()).collect())
}
