//! Whom a host lets in, given the guests that it remembers.

use tidewater_ownership::{
    AttachMode, AttachmentNumber, Change, CopyId, CopyLocation, DiskId, DiskRecord, Entry, Epoch,
    Goodbye, Guest, Guests, HostName, Origin, Process, Refusal, RunId, Way, passed,
};

const FENCED: Result<RunId, Refusal> = Err(Refusal::Fenced(AttachmentNumber(1)));
const QEMU: Process = Process::Local {
    boot: 7,
    pid: 10,
    started: 100,
};

fn ash() -> HostName {
    "ash".parse().unwrap()
}

/// The host ash, and a disk that is attached to it.
struct Host {
    guests: Guests,
    record: DiskRecord,
}

impl Host {
    fn new(disk: u128) -> Self {
        let (host, copy) = (ash(), CopyId(1));
        let (id, name) = (DiskId::from_u128(disk), "db".parse().unwrap());
        let record = DiskRecord {
            epoch: Epoch(1),
            ..DiskRecord::new(id, name, 512, Origin::Zeroes, CopyLocation { host, copy })
        };
        let guests = Guests::default();
        let mut host = Self { guests, record };
        host.attach_anew();
        host
    }

    fn apply(&mut self, change: &Change) {
        self.record = self.record.apply(change, 0).unwrap().record;
    }

    fn attach_anew(&mut self) {
        self.apply(&Change::Detach(ash()));
        self.apply(&Change::Attach(ash(), AttachMode::Exclusive));
    }

    /// Connects over TCP, or plugs the disk in.
    fn connect(&mut self, process: Process) -> Result<RunId, Refusal> {
        match process {
            Process::Remote => self.come(process, Way::Export(self.record.attachments.issued())),
            Process::Local { .. } => self.come(process, Way::NewDevice),
        }
    }

    fn restart_agent(&mut self) {
        self.guests = serde_json::from_value(serde_json::to_value(&self.guests).unwrap()).unwrap();
    }

    fn come(&mut self, process: Process, way: Way) -> Result<RunId, Refusal> {
        let host = ash();
        let run = match (self.guests).entry(&self.record, &host, way, process, |_| false) {
            Entry::Bound(run) => run,
            Entry::Bind(run) => {
                if process == Process::Remote {
                    self.guests.expect_remote(&self.record, run);
                }
                self.apply(&Change::Bind { host, run, process });
                self.guests.learn(&self.record, &ash());
                self.guests.note_grant(&self.record, run, process);
                run
            }
            Entry::Refused(refusal) => return Err(refusal),
        };
        self.guests.connect(&self.record, run, process);
        Ok(run)
    }

    /// Connects, and says goodbye.
    fn visit(&mut self, process: Process) -> RunId {
        let run = self.connect(process).unwrap();
        self.guests.close(&self.record, run, process, Goodbye::Last);
        run
    }
}

#[test]
fn a_fenced_hypervisor_gets_no_later_attachment_even_if_it_hangs_up() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    host.attach_anew();
    assert_eq!(host.connect(QEMU), FENCED);
    host.guests.close(&host.record, run, QEMU, Goodbye::Last);
    assert_eq!(host.connect(QEMU), FENCED);
    host.guests.all_mut().iter_mut().for_each(Guest::note_fence);
    host.restart_agent();
    assert_eq!(host.connect(QEMU), FENCED);
}

#[test]
fn a_hypervisor_does_not_get_a_later_disk_of_the_same_name() {
    let mut host = Host::new(1);
    host.connect(QEMU).unwrap();
    host.record = Host::new(2).record;
    assert_eq!(host.connect(QEMU), FENCED);
}

#[test]
fn a_hypervisor_that_only_the_record_has_named_stays_fenced() {
    let mut host = Host::new(1);
    host.connect(QEMU).unwrap();
    host.guests = Guests::default();
    host.guests.learn(&host.record, &ash());
    host.attach_anew();
    assert_eq!(host.come(QEMU, Way::Socket), FENCED);
    host.guests.note_refusal(&host.record, QEMU);
    assert_eq!(host.connect(QEMU), FENCED);
}

#[test]
fn an_unplugged_disk_comes_back_only_as_a_new_device() {
    for is_unplugging_seen in [true, false] {
        let mut host = Host::new(1);
        if is_unplugging_seen {
            host.visit(QEMU);
        } else {
            host.connect(QEMU).unwrap();
            host.restart_agent();
        }
        host.attach_anew();
        host.guests.all_mut().iter_mut().for_each(Guest::note_fence);
        host.record.vm = Some("another".to_owned());
        assert_eq!(host.come(QEMU, Way::Socket), FENCED);
        host.come(QEMU, Way::NewDevice).unwrap();
    }
}

#[test]
fn a_look_beside_an_idle_guest_on_tcp_does_not_end_its_run() {
    let mut host = Host::new(1);
    let run = host.connect(Process::Remote).unwrap();
    host.restart_agent();
    host.connect(Process::Remote).unwrap();
    (host.guests).close(&host.record, run, Process::Remote, Goodbye::OfLook);
    host.apply(&Change::Attach(
        "birch".parse().unwrap(),
        AttachMode::Successor,
    ));
    assert_eq!(
        host.come(Process::Remote, Way::Export(run.attachment)),
        Ok(run)
    );
}

#[test]
fn runs_count_as_unwritten_only_if_one_agent_has_seen_each_from_its_start_to_its_end() {
    let unwritten = |host: &mut Host| {
        let latest = host.guests.all_mut().last_mut().unwrap();
        latest.note_end(|_| true);
        latest.unwritten_runs()
    };
    let mut host = Host::new(1);
    let saved = host.connect(Process::Remote).unwrap();
    (host.guests).note_write(&host.record, saved, Process::Remote);
    (host.guests).close(&host.record, saved, Process::Remote, Goodbye::Last);
    assert_eq!(unwritten(&mut host), None);
    for _ in 0..2 {
        let look = host.visit(Process::Remote);
        assert_eq!(unwritten(&mut host), Some((saved, look)));
        host.restart_agent();
    }

    let run = host.connect(QEMU).unwrap();
    assert_eq!(unwritten(&mut host), None);
    host.restart_agent();
    assert_eq!(host.visit(QEMU), run);
    assert_eq!(unwritten(&mut host), None);
}

#[test]
fn a_local_process_follows_clients_on_tcp_only_if_all_have_said_goodbye() {
    let running = Err(Refusal::Running(ash(), Process::Remote));
    let mut host = Host::new(1);
    host.connect(Process::Remote).unwrap();
    for _ in 0..3 {
        assert_eq!(host.connect(QEMU), running);
        host.visit(Process::Remote);
    }

    host.attach_anew();
    host.visit(Process::Remote);
    let remembered = std::mem::take(&mut host.guests);
    assert_eq!(host.connect(QEMU), running);
    host.guests = remembered;
    host.connect(QEMU).unwrap();
}

#[test]
fn a_client_on_tcp_begins_a_new_run_only_after_a_goodbye() {
    let mut host = Host::new(1);
    let first = host.connect(Process::Remote).unwrap();
    assert_eq!(host.visit(Process::Remote), first);
    assert!(host.visit(Process::Remote) > first);
}

#[test]
fn a_hypervisor_whose_guest_has_begun_is_known_for_that_when_it_connects_again() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    assert!(!host.guests.has_begun(&host.record, run, QEMU));
    host.guests.begin(&host.record, run, QEMU, Epoch(1));
    host.guests.learn(&host.record, &ash());
    host.connect(QEMU).unwrap();
    assert!(host.guests.has_begun(&host.record, run, QEMU));
}

#[test]
fn a_stop_is_outdated_once_its_guest_has_run_on_unless_that_ends_at_the_same_place() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    for position in [1, 2, 2] {
        host.guests.begin(&host.record, run, QEMU, Epoch(1));
        host.guests.stop(&host.record, run, QEMU, position);
    }
    assert!(host.record.outdated_stops_of_holder().is_empty());
    let outdated_stops = host.guests.outdated_stops(&host.record, run);
    host.apply(&Change::EndRunAfterStops {
        host: ash(),
        run,
        outdated_stops,
    });
    assert_eq!(host.record.outdated_stops_of_holder(), [1]);
}

#[test]
fn a_start_is_outdated_by_an_answer_unless_the_guest_stops_there_again() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    for position in [1, 2] {
        host.guests.pass(&host.record, run, QEMU, position);
    }
    host.guests.stop(&host.record, run, QEMU, 2);
    assert_eq!(host.guests.outdated_stops(&host.record, run), [passed(1)]);
}

#[test]
fn outdated_stops_outlast_a_look_but_not_an_operators_word() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    let end = Change::EndRunAfterStops {
        host: ash(),
        run,
        outdated_stops: vec![1],
    };
    host.apply(&end);
    let look = host.visit(Process::Remote);
    host.apply(&Change::EndRun {
        host: ash(),
        run: look,
    });
    let saved = host.record.run_name(look);
    host.apply(&Change::Resume("birch".parse().unwrap(), saved));
    assert!(host.record.outdated_stops_of_holder().is_empty());
    host.apply(&Change::TrustEarlierRun);
    assert_eq!(host.record.outdated_stops_of_holder(), [1]);
    host.apply(&Change::TrustMemory);
    assert!(host.record.outdated_stops_of_holder().is_empty());
}

#[test]
fn a_boot_on_one_disk_ends_the_reliance_on_another_unless_that_has_begun_anew() {
    let (mut host, mut data) = (Host::new(1), Host::new(2).record);
    data.name = "data".parse().unwrap();
    let run = host.connect(QEMU).unwrap();
    host.guests.connect(&data, run, QEMU);
    host.guests.begin(&data, run, QEMU, Epoch(1));
    host.guests.halt(&data, run, QEMU);
    host.guests.boot(&host.record, run, QEMU, false);
    assert_eq!(host.guests.relies_since(&data, run, QEMU), None);
    assert!(!host.guests.shows_boots(QEMU));

    host.guests.begin(&data, run, QEMU, Epoch(2));
    host.guests.boot(&host.record, run, QEMU, true);
    assert_eq!(host.guests.relies_since(&data, run, QEMU), Some(Epoch(2)));
    assert!(host.guests.shows_boots(QEMU));
    host.guests.close(&host.record, run, QEMU, Goodbye::Last);
    assert!(!host.guests.shows_boots(QEMU), "the disk is unplugged");
}

#[test]
fn a_look_counts_as_unwritten_although_the_record_has_named_its_process_first() {
    let mut host = Host::new(1);
    let saved = host.visit(Process::Remote);
    (host.guests).note_write(&host.record, saved, Process::Remote);
    let runs = (saved, host.visit(QEMU));
    let look = host.guests.all_mut().last_mut().unwrap();
    look.note_end(|_| true);
    assert_eq!(look.unwritten_runs(), Some(runs));
}
