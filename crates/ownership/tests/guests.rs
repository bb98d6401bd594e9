//! Whom a host lets in, given the guests that it remembers.

use tidewater_ownership::{
    AttachMode, AttachmentNumber, Change, CopyId, CopyLocation, DiskId, DiskRecord, Entry, Epoch,
    Goodbye, Guest, Guests, HostName, LastStop, Origin, Process, Refusal, Reliance, ResumeName,
    RunId, Way,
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

    fn guest(&mut self, run: RunId) -> &mut Guest {
        self.guests.get_mut(&self.record, run, QEMU).unwrap()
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
    assert!(!host.guest(run).has_begun());
    host.guest(run).begin(Epoch(1));
    host.guests.learn(&host.record, &ash());
    host.connect(QEMU).unwrap();
    assert!(host.guest(run).has_begun());
}

#[test]
fn only_memory_from_a_guests_last_stop_is_allowed() {
    // Each row lists the memory that is allowed, by its position and by whether an agent has marked it as stopped.
    for (steps, allowed) in [
        ("stop 1", &[(1, false), (1, true)][..]),
        ("stop 1, begin, pass 1, stop 2", &[(2, false), (2, true)]),
        ("stop 1, begin", &[(1, false), (2, false)]),
        ("stop 1, begin, pass 1, begin", &[(2, false)]),
    ] {
        let mut host = Host::new(1);
        let run = host.connect(QEMU).unwrap();
        for step in steps.split(", ") {
            match step.split_once(' ') {
                Some(("stop", position)) => host.guest(run).stop(position.parse().unwrap()),
                Some((_, position)) => host.guest(run).pass(position.parse().unwrap()),
                None => host.guest(run).begin(Epoch(1)),
            }
            host.restart_agent();
        }
        let last_stop = host.guest(run).last_stop().unwrap();
        for memory in [(1, false), (1, true), (2, false), (2, true)] {
            let is_allowed = last_stop.allows(memory.0, memory.1);
            assert_eq!(is_allowed, allowed.contains(&memory), "{steps}: {memory:?}");
        }
    }
}

fn end_at(run: RunId, position: u64) -> Change {
    Change::EndRunAt {
        host: ash(),
        run,
        last_stop: LastStop::At(position),
    }
}

#[test]
fn the_last_stop_outlasts_a_look_and_a_restore_but_not_an_operators_word() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    host.apply(&end_at(run, 1));
    let look = host.visit(Process::Remote);
    host.apply(&Change::Resume(
        "birch".parse().unwrap(),
        host.record.run_name(look),
    ));
    host.apply(&Change::TrustEarlierRun);
    host.apply(&Change::HandOver {
        from: Some(look),
        to: AttachmentNumber(2),
    });
    assert_eq!(host.record.last_stop, Some((run, LastStop::At(1))));
    host.apply(&Change::TrustMemory);
    assert_eq!(host.record.last_stop, None);
}

#[test]
fn a_migrations_source_leaves_no_last_stop() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    host.apply(&Change::Attach(
        "birch".parse().unwrap(),
        AttachMode::Successor,
    ));
    host.apply(&end_at(run, 1));
    assert_eq!(host.record.attachments.holder().unwrap().process(), None);
    assert_eq!(host.record.last_stop, None);
}

#[test]
fn a_runs_own_name_is_not_the_one_that_restores_it() {
    let mut host = Host::new(1);
    let run = host.connect(QEMU).unwrap();
    let (own, ended) = (host.record.run_name(run), host.record.resume_name(run));
    assert_eq!(ended.to_string().parse(), Ok(ended));
    let early: ResumeName = own.to_string().parse().unwrap();
    assert_eq!((early.run, ended.run), (own, own));
    assert_ne!(early, ended);
    assert!(format!("{ended}-1").parse::<ResumeName>().is_err());
}

#[test]
fn a_run_on_tcp_has_ended_only_after_a_goodbye() {
    let mut host = Host::new(1);
    let run = host.connect(Process::Remote).unwrap();
    host.restart_agent();
    assert_eq!(host.guests.all()[0].ended_runs(), None);
    assert_eq!(host.visit(Process::Remote), run);
    assert_eq!(host.guests.all()[0].ended_runs(), Some((run, run)));
}

#[test]
fn a_boot_on_one_disk_ends_the_reliance_on_another_unless_that_has_begun_anew() {
    let (mut host, mut data) = (Host::new(1), Host::new(2).record);
    data.name = "data".parse().unwrap();
    let run = host.connect(QEMU).unwrap();
    host.guests.connect(&data, run, QEMU);
    host.guest(run).begin(Epoch(1));
    host.guest(run).fail();
    host.restart_agent();
    assert_eq!(host.guest(run).reliance(), Some(Reliance::Broken));
    host.guests.boot(QEMU);
    assert_eq!(host.guest(run).reliance(), None);

    host.guest(run).begin(Epoch(2));
    host.guests.boot(QEMU);
    assert_eq!(host.guest(run).reliance(), Some(Reliance::Since(Epoch(2))));
}

#[test]
fn a_guest_that_migrates_asleep_takes_its_reliance_along() {
    // The guest has begun in the first session, and writes were lost in epoch 5.
    for (steps, is_served) in [
        ("", false),
        ("fail", false),
        ("stop", true),
        ("fail, boot", true),
        ("stop, silence", false),
        ("stop, fail", false),
        ("fail, boot there", true),
    ] {
        let (mut source, mut destination) = (Host::new(1), Host::new(1));
        let run = source.connect(QEMU).unwrap();
        destination.connect(QEMU).unwrap();
        source.guest(run).begin(Epoch::UNINITIALIZED);
        source.guest(run).halt();
        source.record.no_loss_since = Epoch(5);
        for step in steps.split(", ") {
            match step {
                "fail" => source.guest(run).fail(),
                "stop" => source.guest(run).stop(1),
                "boot" => source.guests.boot(QEMU),
                "boot there" => destination.guests.boot(QEMU),
                _ => {}
            }
        }
        if !steps.ends_with("silence") {
            let record = source.record.clone();
            let reliance = source.guest(run).reliance_to_hand_over(&record).unwrap();
            source.apply(&Change::NoteReliance {
                host: ash(),
                run,
                reliance,
            });
        }

        destination.guest(run).inherit(source.record.reliance);
        let reliance = destination.guest(run).reliance();
        assert_eq!(
            reliance.is_none_or(|it| it.allows(Epoch(5))),
            is_served,
            "{steps}"
        );
    }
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
