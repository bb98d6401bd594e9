//! Damage to a standby's staged writes that is found while its stream is running, or after a crash.

use std::io;
use std::sync::Arc;

use tidewater_mirror::{Content, CutoverMessage, Inbound, Message, Span, Step};
use tidewater_ownership::{CopyId, Epoch, MoveId, Position, Sequence};
use tidewater_simulation::{BadSector, Disk, Fault, new_identity};
use tidewater_volume::storage::Limits;
use tidewater_volume::{BLOCK_BYTES, Checkpoint, RecoveryPoint, Volume};

const SIZE_BYTES: u64 = 16 * BLOCK_BYTES;
const CHECKPOINT: Checkpoint = Checkpoint {
    lineage: 1,
    number: 1,
    position: position(1),
};

const fn position(sequence: u64) -> Position {
    Position {
        epoch: Epoch(1),
        sequence: Sequence(sequence),
    }
}

/// A standby, and the stream that it is receiving.
struct Standby {
    disk: Disk,
    volume: Arc<Volume>,
    inbound: Inbound,
    frames: u64,
}

impl Standby {
    /// Returns a standby at point 0, which has staged a write to the whole disk.
    fn catching_up() -> Self {
        Self::catching_up_within(Limits::default())
    }

    fn catching_up_within(limits: Limits) -> Self {
        let disk = Disk::new(limits);
        let volume = Volume::create(Arc::new(disk.clone()), &new_identity(CopyId(2)), SIZE_BYTES);
        let volume = Arc::new(volume.unwrap());
        let (inbound, _) = Inbound::open(&volume, 0).unwrap();
        let mut standby = Self {
            disk,
            volume,
            inbound,
            frames: 0,
        };
        let start = Message::Start {
            lineage: CHECKPOINT.lineage,
            resumes: false,
            key: [0; 32],
            bytes_sent: 0,
            size_bytes: SIZE_BYTES,
        };
        standby.apply(start, Vec::new()).unwrap();
        standby.seal(0).unwrap();
        standby.apply(Message::CatchUp, Vec::new()).unwrap();
        let blocks = Message::Blocks(vec![Span {
            bytes: 0..SIZE_BYTES,
            content: Content::Data,
        }]);
        standby.apply(blocks, vec![1; 16 * 4096]).unwrap();
        standby
    }

    fn apply(&mut self, message: Message, payload: Vec<u8>) -> io::Result<Step> {
        self.frames += 1;
        self.inbound.apply(message, payload.into())
    }

    fn seal(&mut self, sequence: u64) -> io::Result<Step> {
        let point = RecoveryPoint {
            position: position(sequence),
            taken_at: 0,
        };
        let durably = true;
        self.apply(Message::Point { point, durably }, Vec::new())
    }

    fn damage_log(&self, blocks: &[u64]) {
        for block in blocks {
            self.disk.damage("standby.0".as_ref(), block * BLOCK_BYTES);
        }
    }

    /// Crashes the host, damages `blocks` of the first segment, and returns the point that the copy then has.
    fn point_after(self, fault: Fault, blocks: &[u64]) -> Option<RecoveryPoint> {
        self.disk.crash(fault);
        self.disk.restart();
        self.damage_log(blocks);
        let volume = Volume::open(Arc::new(self.disk)).unwrap().unwrap();
        let rest = volume.image().read(BLOCK_BYTES..SIZE_BYTES).unwrap();
        (volume.replica().point()).inspect(|_| assert!(rest.iter().all(|byte| *byte == 1)))
    }

    /// Returns a standby whose catch-up is durable in its spill, after a power cut.
    fn with_reopened_spill() -> Self {
        let standby = Self::catching_up();
        standby.volume.replica().read(0..BLOCK_BYTES).unwrap();
        Inbound::save(&standby.volume, CHECKPOINT).unwrap();
        standby.disk.crash(Fault::PowerCut);
        standby.disk.restart();
        let volume = Volume::open(Arc::new(standby.disk.clone()));
        let volume = Arc::new(volume.unwrap().unwrap());
        let inbound = Inbound::open(&volume, 0).unwrap().0;
        let mut standby = Self {
            volume,
            inbound,
            ..standby
        };
        let start = Message::Start {
            lineage: CHECKPOINT.lineage,
            resumes: true,
            key: [0; 32],
            bytes_sent: 0,
            size_bytes: SIZE_BYTES,
        };
        standby.apply(start, Vec::new()).unwrap();
        standby
    }

    /// Checks that the standby offers nothing that it lacks, and that it takes a new stream.
    fn assert_starts_over(&self) {
        let (_, hello) = Inbound::open(&self.volume, 0).unwrap();
        assert_eq!((hello.checkpoint, hello.point), (None, None));
        Inbound::save(&self.volume, CHECKPOINT).unwrap();
    }
}

#[test]
fn a_point_is_not_acknowledged_if_its_spill_is_damaged() {
    let mut standby = Standby::catching_up();
    // Reading a staged block moves the catch-up to the spill.
    standby.volume.replica().read(0..BLOCK_BYTES).unwrap();
    standby.disk.damage("spill.index".as_ref(), 0);
    standby.seal(1).unwrap_err();
    standby.assert_starts_over();
}

#[test]
fn a_flipped_bit_in_a_reopened_spill_stays_out_of_the_image_unless_its_whole_block_is_sent_again() {
    for (file, resent_bytes, is_sealed) in [
        ("spill", 0, false),
        ("spill", 512, false),
        ("spill", BLOCK_BYTES, true),
        ("spill.sums", 0, true),
    ] {
        let mut standby = Standby::with_reopened_spill();
        let offset = if file == "spill" { 3000 } else { 17 };
        standby.disk.damage(file.as_ref(), offset);
        if resent_bytes > 0 {
            let blocks = Message::Blocks(vec![Span {
                bytes: 0..resent_bytes,
                content: Content::Data,
            }]);
            let data = vec![1; usize::try_from(resent_bytes).unwrap()];
            standby.apply(blocks, data).unwrap();
        }

        assert_eq!(standby.seal(1).is_ok(), is_sealed, "{file} {resent_bytes}");

        let image = standby.volume.image().read(0..SIZE_BYTES).unwrap();
        assert!(image.iter().all(|byte| *byte == u8::from(is_sealed)));
        let point = standby.volume.replica().point().unwrap();
        assert_eq!(point.position, position(is_sealed.into()));
    }
}

/// After a crash a block may be newer than its checksum. The owner then counts any write that covers it as its
/// replacement, even one that reaches the standby in two frames.
#[test]
fn a_block_of_the_spill_that_fails_its_checksum_is_replaced_by_parts_that_cover_it() {
    for (second_start, is_damaged_again, is_sealed) in [
        (1024, false, true),
        (1536, false, false),
        (1024, true, false),
    ] {
        let mut standby = Standby::with_reopened_spill();
        let damage_offsets = [Some(1100), is_damaged_again.then_some(500)];
        for (bytes, offset) in [0..1024, second_start..BLOCK_BYTES]
            .into_iter()
            .zip(damage_offsets)
        {
            if let Some(offset) = offset {
                standby.disk.damage("spill".as_ref(), offset);
            }
            let data = vec![1; usize::try_from(bytes.end - bytes.start).unwrap()];
            let content = Content::Data;
            let blocks = Message::Blocks(vec![Span { bytes, content }]);
            standby.apply(blocks, data).unwrap();
        }

        let case = format!("{second_start} {is_damaged_again}");
        assert_eq!(standby.seal(1).is_ok(), is_sealed, "{case}");
        let image = standby.volume.image().read(0..SIZE_BYTES).unwrap();
        assert!(image.iter().all(|byte| *byte == u8::from(is_sealed)));
    }
}

/// A comparison reads the block, and must be able to ask for it again on the same stream.
#[test]
fn a_block_of_the_spill_that_cannot_be_read_does_not_end_the_stream() {
    let mut standby = Standby::catching_up();
    standby.volume.replica().read(0..BLOCK_BYTES).unwrap();
    (standby.disk).spoil("spill".as_ref(), 0, BadSector::Unreadable);
    standby.volume.replica().read(0..BLOCK_BYTES).unwrap_err();
    let blocks = Message::Blocks(vec![Span {
        bytes: 0..BLOCK_BYTES,
        content: Content::Data,
    }]);
    standby.apply(blocks, vec![2; 4096]).unwrap();
    standby.seal(1).unwrap();
}

#[test]
fn a_cutover_is_refused_if_the_log_is_damaged() {
    let mut standby = Standby::catching_up();
    standby.seal(1).unwrap();
    standby.damage_log(&[1, 2]);
    let cutover = CutoverMessage {
        id: MoveId(1),
        frames: standby.frames,
        checkpoint: CHECKPOINT,
        move_stats: Default::default(),
        standbys: Default::default(),
    };
    let cutover = Message::Cutover(Box::new(cutover));
    standby.apply(cutover, Vec::new()).unwrap_err();
    standby.assert_starts_over();
}

#[test]
fn no_checkpoint_is_saved_once_a_reader_has_found_the_log_damaged() {
    let mut standby = Standby::catching_up();
    standby.seal(1).unwrap();
    standby.damage_log(&[1, 2]);
    // The first reader meets the damage, and the second makes the standby give up its point.
    let replica = standby.volume.replica();
    replica.open_frozen_view(0).unwrap_err();
    assert!(replica.open_frozen_view(0).unwrap().is_none());
    Inbound::save(&standby.volume, CHECKPOINT).unwrap_err();
    standby.assert_starts_over();
}

/// The catch-up and its point share one frame, whose blocks are a head, the disk, the parity and this head.
const LAST_HEAD: u64 = 18;

#[test]
fn any_one_damaged_block_at_the_end_of_the_log_is_repaired() {
    for block in 0..=LAST_HEAD {
        let mut standby = Standby::catching_up();
        standby.seal(1).unwrap();
        let point = standby.point_after(Fault::PowerCut, &[block]);
        assert_eq!(point.map(|point| point.position), Some(position(1)));
    }
}

#[test]
fn more_damage_at_the_end_of_the_log_does_not_pass_for_a_torn_write() {
    for blocks in [[0, LAST_HEAD], [1, 2]] {
        let mut standby = Standby::catching_up();
        standby.seal(1).unwrap();
        assert_eq!(standby.point_after(Fault::Kill, &blocks), None);
    }
}

#[test]
fn more_damage_at_the_end_of_an_older_segment_does_not_pass_for_its_end() {
    let mut standby = Standby::catching_up_within(Limits {
        segment_bytes: SIZE_BYTES,
        ..Limits::default()
    });
    standby.seal(1).unwrap();
    let blocks = Message::Blocks(vec![Span {
        bytes: 0..BLOCK_BYTES,
        content: Content::Data,
    }]);
    standby.apply(blocks, vec![2; 4096]).unwrap();
    standby.seal(2).unwrap();
    assert_eq!(standby.point_after(Fault::PowerCut, &[0, LAST_HEAD]), None);
}
