use super::*;

/// One thing that has happened to a copy, as its evidence shows it.
type Event = fn(&mut Evidence);

const EPOCH: Epoch = Epoch(3);
const STORED: u64 = 7;

/// An owner whose agent was killed while its guest wrote.
fn killed_owner() -> Evidence {
    let mut it = Evidence {
        cache: Cache::Held(1),
        is_witnessed: true,
        seal: Seal::Intact,
        is_sums_log_sealed: true,
        ..Evidence::default()
    };
    (it.state.epochs.won, it.state.sequence, it.state.cache) = (EPOCH, Sequence(STORED), it.cache);
    it.fingerprint.history = FileHistory::Untouched;
    it
}

fn replica(it: &mut Evidence) {
    (it.state.epochs.won, it.is_witnessed) = (Epoch::UNINITIALIZED, false);
}

fn sync_standby(it: &mut Evidence) {
    it.has_sync_standby = true;
}

fn no_seals(it: &mut Evidence) {
    (it.seal, it.is_sums_log_sealed) = (Seal::Unknown, false);
}

fn stop(it: &mut Evidence) {
    (it.state.cache, it.is_witnessed, it.stamp.has_same_time) = (Cache::Empty, false, true);
    it.closing = Closing {
        has_same_time: Some(true),
        edit: Some(Edit::Unchanged),
        has_last_sums_log: true,
        has_last_history: true,
    };
}

fn power_cut(it: &mut Evidence) {
    (it.cache, it.is_witnessed) = (Cache::Held(2), false);
    it.fingerprint.history = FileHistory::Remounted;
}

fn chmod(it: &mut Evidence) {
    (it.fingerprint.history, it.closing.edit) = (FileHistory::Replaced, None);
    it.stamp.has_new_attributes = true;
}

/// All files are copied to new ones with their times.
fn copy(it: &mut Evidence) {
    chmod(it);
    no_seals(it);
    (it.cache, it.is_witnessed) = (Cache::Held(2), false);
    (it.stamp.is_copied, it.fingerprint.has_other_image) = (true, true);
}

fn unstamped(it: &mut Evidence) {
    (it.stamp, it.predates_stamps) = (StampFinding::default(), true);
}

fn early_sums_log(it: &mut Evidence) {
    (it.is_sums_log_sealed, it.closing.has_last_sums_log) = (false, false);
}

fn edit(it: &mut Evidence) {
    it.stamp.has_same_time = false;
    if it.closing.has_same_time.is_some() {
        (it.closing.has_same_time, it.closing.edit) = (Some(false), Some(Edit::Written));
    }
}

fn break_seal(it: &mut Evidence) {
    it.seal = Seal::Broken;
}

fn backdate(it: &mut Evidence) {
    (it.stamp.is_backdated, it.stamp.has_same_time) = (true, false);
}

fn wrong_sample(it: &mut Evidence) {
    it.samples = Samples::Lacking;
}

fn damaged_sample(it: &mut Evidence) {
    it.samples = Samples::Damaged;
}

fn in_place(it: &mut Evidence) {
    no_seals(it);
    it.is_in_place = true;
    it.counter = Counter::Present {
        is_ahead: false,
        was_refused: false,
    };
}

fn counter_behind(it: &mut Evidence) {
    it.counter = Counter::Behind;
}

fn counter_ahead(it: &mut Evidence) {
    it.counter = Counter::Present {
        is_ahead: true,
        was_refused: false,
    };
}

/// Names all that the verdict gives up.
fn losses(verdict: Verdict) -> String {
    let trust = verdict.trusted_up_to.map(|it| it.sequence.0);
    let all = [
        (verdict.files == FileHistory::Replaced, "replaced"),
        (verdict.fit == Fit::Unproven, "unproven"),
        (verdict.fit == Fit::Parted, "parted"),
        (verdict.fit == Fit::RolledBack, "quarantined"),
        (trust == Some(0), "epoch"),
        (trust == Some(STORED), "log"),
        (!verdict.keeps_cache, "cache"),
        (!verdict.keeps_checksums, "checksums"),
        (!verdict.keeps_checkpoint, "checkpoint"),
    ];
    Vec::from_iter(all.iter().filter(|it| it.0).map(|it| it.1)).join(" ")
}

#[rustfmt::skip]
const HISTORIES: &[(&str, &[Event], &str)] = &[
    ("a kill", &[], ""),
    ("a stop", &[stop], ""),
    ("a power cut", &[power_cut], "cache"),
    ("a defragmented image", &[stop, break_seal], ""),
    ("a chmod after a kill", &[chmod], "replaced"),
    ("a chmod after a stop", &[stop, chmod], "replaced"),
    ("the same without seals", &[no_seals, stop, chmod], "replaced"),
    ("a chmod after a power cut", &[power_cut, chmod], "replaced log cache"),
    ("the same with a sync standby", &[sync_standby, power_cut, chmod], "replaced epoch cache"),
    ("the same without seals", &[no_seals, power_cut, chmod], "replaced log cache checksums"),
    ("a chmod of a replica", &[replica, stop, chmod], "replaced checkpoint"),
    ("moved files", &[stop, copy], "replaced"),
    ("a backup that took the checksums first", &[stop, copy, early_sums_log], "replaced checksums"),
    ("the same into the same files", &[stop, chmod, early_sums_log], "replaced checksums"),
    ("a backup that took the image first", &[stop, edit, copy, backdate], "replaced epoch cache checksums"),
    ("a backup without times", &[stop, edit, copy], "replaced epoch cache checksums"),
    ("moved files without a stamp", &[stop, copy, unstamped], "replaced"),
    ("the same with another image", &[stop, edit, copy, unstamped], "replaced epoch cache checksums"),
    ("a backup of an open copy", &[copy], "replaced epoch cache checksums"),
    ("an older image with its time", &[backdate], "replaced epoch cache checksums"),
    ("cp after a kill", &[break_seal], "replaced epoch cache checksums"),
    ("cp after a power cut", &[power_cut, break_seal], "replaced epoch cache checksums"),
    ("cp over a replica", &[replica, break_seal], "replaced cache checksums checkpoint"),
    ("cp after a stop", &[stop, edit, break_seal], "replaced quarantined epoch cache checksums"),
    ("a stray write after a stop", &[stop, edit], "quarantined cache"),
    ("a stray write to a replica", &[replica, stop, edit], "parted cache checksums"),
    ("damage in a sampled block", &[power_cut, damaged_sample], "cache"),
    ("the same after a chmod", &[stop, chmod, damaged_sample], "replaced"),
    ("damage or an older image", &[power_cut, wrong_sample], "quarantined cache"),
    ("an older image that a sample shows too", &[break_seal, wrong_sample], "replaced quarantined epoch cache checksums"),
    ("an imported file after a stop", &[in_place, stop], "checksums"),
    ("an imported file after a kill", &[in_place], "unproven checksums"),
    ("an edit of an imported file", &[in_place, stop, edit], "parted cache checksums"),
    ("a reverted imported file", &[in_place, counter_behind], "quarantined checksums"),
    ("its directory reverted", &[in_place, counter_ahead, wrong_sample], "parted cache checksums"),
];

#[test]
fn each_history_costs_just_what_it_must() {
    for (what, events, expected) in HISTORIES {
        let mut evidence = killed_owner();
        events.iter().for_each(|event| event(&mut evidence));
        assert_eq!(losses(judge(&evidence)), *expected, "{what}");
    }
}

#[test]
fn snapshots_are_kept_only_with_the_image_that_they_were_saved_from() {
    let keeps = |events: &[Event]| {
        let mut evidence = killed_owner();
        events.iter().for_each(|event| event(&mut evidence));
        judge(&evidence).keeps_snapshots
    };
    for (what, events, losses) in HISTORIES {
        let is_lost = ["checksums", "quarantined"]
            .iter()
            .any(|it| losses.contains(it));
        let has_no_checksums = *what == "an imported file after a stop";
        assert_eq!(keeps(events), !is_lost || has_no_checksums, "{what}");
    }
    // A backup from before the first snapshot is put over the directory, and leaves the layers there.
    assert!(!keeps(
        &[stop, copy, |it| it.closing.has_last_history = false]
    ));
}

#[test]
fn what_is_stored_before_the_image_is_opened_does_not_depend_on_it() {
    let early = |it: Verdict| (it.files, it.writes, it.trusted_up_to);
    for (what, events, _) in HISTORIES {
        let mut evidence = killed_owner();
        events.iter().for_each(|event| event(&mut evidence));
        let whole = judge(&evidence);
        (evidence.counter, evidence.samples) = Default::default();
        assert_eq!(early(judge(&evidence)), early(whole), "{what}");
    }
}
