//! What people see of each of the API's types.

use std::fmt::Display;

use comfy_table::{Table, presets};
use jiff::Timestamp;
use tidewater_api::units::{show_link_rate, show_rate, show_seconds, show_size};
use tidewater_api::{
    Alert, Disk, Evacuation, EvacuationState, Event, Events, Host, Move, MoveState, Rack, Standby,
    Status, Verification,
};
use tidewater_ownership::Mode;

use crate::output::ForPeople;

/// A type that is listed one to a line.
trait Row {
    const HEADINGS: &[&str];
    const WHEN_NONE: &str;

    fn cells(&self) -> Vec<String>;
}

impl<R: Row> ForPeople for Vec<R> {
    fn for_people(&self) -> String {
        if self.is_empty() {
            return R::WHEN_NONE.to_owned();
        }
        table(R::HEADINGS, self.iter().map(R::cells))
    }
}

macro_rules! cells {
    ($($value:expr),+ $(,)?) => { vec![$($value.to_string()),+] };
}

impl Row for Host {
    const HEADINGS: &[&str] =
        &["HOST", "RACK", "STATE", "DISKS", "STANDBYS", "GUESTS", "FREE", "UPLINK", "POWER OFF"];
    const WHEN_NONE: &str = "No hosts. Each joins when its `tidewater agent` starts.";

    fn cells(&self) -> Vec<String> {
        let state = if self.up { "up" } else { "down" };
        cells![
            self.name,
            self.rack,
            if self.cordoned { format!("{state}, cordoned") } else { state.to_owned() },
            self.disks,
            self.standbys,
            self.guests,
            show_size(self.free_bytes),
            or_dash(self.uplink_bytes_per_second.map(show_link_rate)),
            if self.safe_to_power_off { "safe" } else { "not safe" },
        ]
    }
}

impl ForPeople for Host {
    fn for_people(&self) -> String {
        table(Self::HEADINGS, [self.cells()])
    }
}

impl Row for Rack {
    const HEADINGS: &[&str] = &["RACK", "HOSTS", "UPLINK"];
    const WHEN_NONE: &str = "No racks. Each agent names its own with --rack.";

    fn cells(&self) -> Vec<String> {
        cells![self.name, self.hosts, or_dash(self.uplink_bytes_per_second.map(show_link_rate))]
    }
}

impl ForPeople for Rack {
    fn for_people(&self) -> String {
        table(Self::HEADINGS, [self.cells()])
    }
}

impl Row for Disk {
    const HEADINGS: &[&str] = &["DISK", "SIZE", "USED", "OWNER", "EPOCH", "STATE", "VM", "STANDBY"];
    const WHEN_NONE: &str = "No disks.";

    fn cells(&self) -> Vec<String> {
        cells![
            self.name,
            show_size(self.size_bytes),
            show_size(self.allocated_bytes),
            self.owner,
            self.epoch,
            disk_state(self),
            or_dash(self.vm.as_ref()),
            or_dash(self.standby.as_ref().map(standby)),
        ]
    }
}

impl ForPeople for Disk {
    fn for_people(&self) -> String {
        let (size, used) = (show_size(self.size_bytes), show_size(self.allocated_bytes));
        let attached: Vec<_> = self.attached.iter().map(|host| host.as_str()).collect();
        let origin = self.recovered_from.as_ref().map(|from| {
            let age = from.age_seconds.map_or("of unknown age".to_owned(), |seconds| {
                format!("as the disk was {} ago", show_seconds(seconds))
            });
            format!("the {} copy on {}, {age}", from.role, from.host)
        });
        let summary = fields([
            ("Disk", Some(format!("{}, {}", self.name, disk_state(self)))),
            ("Size", Some(format!("{size}, of which {used} is allocated"))),
            ("Owner", Some(format!("{}, at epoch {}", self.owner, self.epoch))),
            ("Attach", Some(self.attach_uri.clone())),
            ("Sockets on", (!attached.is_empty()).then(|| attached.join(", "))),
            ("VM", self.vm.clone()),
            ("Move", self.moving.map(|id| id.to_string())),
            ("Standby", self.standby.as_ref().map(standby)),
            ("Made from", origin),
        ]);
        let copies = self.copies.iter().map(|copy| {
            let problem = copy.problem.as_deref().unwrap_or_default();
            cells![copy.host, copy.role, copy.epoch, copy.uri, copy.path.display(), problem]
        });
        format!("{summary}\n\n{}", table(&["HOST", "ROLE", "EPOCH", "URI", "PATH"], copies))
    }
}

fn disk_state(disk: &Disk) -> &'static str {
    match (disk.moving, disk.serving) {
        (Some(_), _) => "moving",
        (None, true) => "serving",
        (None, false) => "not serving",
    }
}

fn standby(standby: &Standby) -> String {
    let mode = if standby.mode == Mode::Sync { "sync" } else { "async" };
    let lag = show_seconds(standby.lag_seconds);
    let mut text = format!("{} ({mode}, {}, lag {lag})", standby.host, standby.state);
    text.extend(standby.moving_to.as_ref().map(|host| format!(", moving to {host}")));
    text.extend(standby.error.as_ref().map(|error| format!(": {error}")));
    text
}

impl ForPeople for Verification {
    fn for_people(&self) -> String {
        if self.compared.is_empty() {
            return format!("{} has no second copy that should equal its owner's.", self.disk);
        }
        let rows = self.compared.iter().map(|copy| {
            cells![copy.host, show_size(copy.bytes_compared), show_size(copy.bytes_different)]
        });
        table(&["HOST", "COMPARED", "DIFFERENT"], rows)
    }
}

impl Row for Move {
    const HEADINGS: &[&str] = &["MOVE", "DISK", "FROM", "TO", "STATE", "SENT", "LEFT", "NOTE"];
    const WHEN_NONE: &str = "No moves.";

    fn cells(&self) -> Vec<String> {
        let (sent, left) = (show_size(self.bytes_sent), show_size(self.bytes_remaining));
        cells![self.id, self.disk, self.from, self.to, self.state, sent, left, move_note(self)]
    }
}

impl ForPeople for Move {
    fn for_people(&self) -> String {
        let running = !self.state.is_final();
        fields([
            ("Move", Some(self.id.to_string())),
            ("Disk", Some(format!("{}, from {} to {}", self.disk, self.from, self.to))),
            ("State", Some(self.state.to_string())),
            ("Sent", Some(show_size(self.bytes_sent))),
            ("Left", running.then(|| show_size(self.bytes_remaining))),
            ("Passes", Some(self.passes.to_string())),
            ("Limit", self.limit_bytes_per_second.map(show_rate)),
            ("Took", took(self.started_at, self.ended_at)),
            ("Evacuation", self.evacuation.clone()),
            ("Note", Some(move_note(self)).filter(|note| !note.is_empty())),
        ])
    }
}

/// The one thing most worth knowing about a move, beyond its state.
pub(crate) fn move_note(job: &Move) -> String {
    if job.state == MoveState::Completed {
        return format!("the guest paused for {:.1} ms", job.pause_ms);
    }
    if let Some(obstacle) = job.error.as_ref().or(job.waiting.as_ref()) {
        return obstacle.clone();
    }
    match job.state {
        MoveState::Ready if job.held => format!("held: `tidewater move complete {}`", job.id),
        MoveState::Copying | MoveState::Mirroring => {
            let (copying, dirtying) = (job.copy_bytes_per_second, job.dirty_bytes_per_second);
            let mut note = format!("copy {}, dirty {}", show_rate(copying), show_rate(dirtying));
            note.extend(job.seconds_left.map(|left| format!(", {} to go", show_seconds(left))));
            if job.throttled >= 0.01 {
                note += &format!(", guest slowed by {:.0}%", job.throttled * 100.0);
            }
            note
        }
        _ => String::new(),
    }
}

impl Row for Evacuation {
    const HEADINGS: &[&str] = &["EVACUATION", "STATE", "STARTED", "LEFT", "HOSTS"];
    const WHEN_NONE: &str = "No evacuations.";

    fn cells(&self) -> Vec<String> {
        let left = or_dash(evacuation_left(self));
        cells![self.id, self.state, moment(self.started_at), left, joined(&self.hosts)]
    }
}

impl ForPeople for Evacuation {
    fn for_people(&self) -> String {
        let real = self.state != EvacuationState::Planned;
        let mut parts = vec![fields([
            ("Evacuation", Some(if real { &self.id } else { "a plan: nothing changed" }.into())),
            ("Hosts", Some(joined(&self.hosts))),
            ("State", real.then(|| self.state.to_string())),
            ("Sent", real.then(|| show_size(self.bytes_sent))),
            ("Left", evacuation_left(self)),
            ("Took", took(self.started_at, self.ended_at).filter(|_| real)),
            ("Error", self.error.clone()),
        ])];
        if real && !self.moves.is_empty() {
            parts.push(self.moves.for_people());
        } else if !self.moves.is_empty() {
            let plan = self.moves.iter();
            let plan =
                plan.map(|job| cells![job.disk, job.from, job.to, show_size(job.bytes_remaining)]);
            parts.push(table(&["DISK", "FROM", "TO", "TO SEND"], plan));
        }
        if !self.blocked.is_empty() {
            let blocked = self.blocked.iter().map(|blocked| cells![blocked.disk, blocked.reason]);
            parts.push(table(&["BLOCKED", "WHY"], blocked));
        }
        parts.join("\n\n")
    }
}

/// What has yet to leave, unless all has.
pub(crate) fn evacuation_left(evacuation: &Evacuation) -> Option<String> {
    let counted = |count, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
    let mut text = counted(evacuation.disks_left, "disk");
    if evacuation.standbys_left > 0 {
        text += &format!(", {}", counted(evacuation.standbys_left, "standby"));
    }
    text += &format!(", {}", show_size(evacuation.bytes_remaining));
    text.extend(evacuation.seconds_left.map(|left| format!(", about {}", show_seconds(left))));
    (evacuation.state != EvacuationState::Completed).then_some(text)
}

impl Row for Alert {
    const HEADINGS: &[&str] = &["ALERT", "DISK", "HOST", "SINCE", "MESSAGE"];
    const WHEN_NONE: &str = "No alerts are firing.";

    fn cells(&self) -> Vec<String> {
        let (disk, host) = (or_dash(self.disk.as_ref()), or_dash(self.host.as_ref()));
        cells![self.kind, disk, host, moment(self.since), self.message]
    }
}

impl ForPeople for Event {
    fn for_people(&self) -> String {
        format!("{}  {:10}  {:9}  {}", moment(self.at), self.kind, self.state, self.message)
    }
}

impl ForPeople for Events {
    fn for_people(&self) -> String {
        let lines: String = self.events.iter().map(|event| event.for_people() + "\n").collect();
        format!("{lines}For what follows: --after {}", self.cursor)
    }
}

impl ForPeople for Status {
    fn for_people(&self) -> String {
        let registry = format!("generation {}, revision {}", self.generation, self.revision);
        let awaited = format!("until these hosts report: {}", joined(&self.awaited_hosts));
        fields([
            ("Leader", Some(self.leader.clone())),
            ("Registry", Some(registry)),
            ("Frozen", (!self.awaited_hosts.is_empty()).then_some(awaited)),
            ("Hosts", Some(format!("{} of {} are up", self.hosts_up, self.hosts))),
            ("Disks", Some(self.disks.to_string())),
            ("Standbys", Some(self.standbys.to_string())),
            ("Moves", Some(self.moves.to_string())),
            ("Alerts", Some(self.alerts.to_string())),
        ])
    }
}

pub(crate) fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    if !headings.is_empty() {
        table.set_header(headings);
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// A line for each field that has a value.
fn fields<const COUNT: usize>(fields: [(&str, Option<String>); COUNT]) -> String {
    table(&[], fields.into_iter().filter_map(|(name, value)| Some(vec![name.to_owned(), value?])))
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".to_owned(), |value| value.to_string())
}

fn joined(values: &[impl Display]) -> String {
    values.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

fn moment(at: Timestamp) -> String {
    format!("{at:.0}")
}

fn took(started_at: Timestamp, ended_at: Option<Timestamp>) -> Option<String> {
    Some(show_seconds(ended_at?.duration_since(started_at).as_secs_f64()))
}
