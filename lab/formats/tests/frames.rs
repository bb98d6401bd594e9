//! The bytes that agents send each other, for the parts of a stream that are encoded by hand.

use std::fmt::Write;
use std::io::Cursor;

use bytes::Bytes;
use tidewater_formats::{bless, expect_golden, golden_path};
use tidewater_mirror::wire::{FrameWriter, exchange_versions};
use tidewater_mirror::{Content, LaneId, Message, Span};
use tidewater_ownership::{CopyId, DiskId, HostName, MoveId};
use tidewater_version::Version;
use tidewater_volume::{BlockRange, PackedBlocks};

#[tokio::test]
async fn greetings_frames_and_ids_keep_their_bytes() {
    let mut text = String::new();
    let mut show = |name: &str, bytes: &[u8]| {
        let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        writeln!(text, "{name}: {hex}").unwrap();
    };

    let greeting = [*b"TIDE", Version::CURRENT.0.to_le_bytes()].concat();
    let mut connection = tokio::io::join(Cursor::new(&greeting), Vec::new());
    exchange_versions(&mut connection).await.unwrap();
    assert_eq!(*connection.writer(), greeting);

    let mut frames = Vec::new();
    let mut writer = FrameWriter::new(&mut frames);
    let blocks = Message::Blocks(vec![Span {
        bytes: 4096..4100,
        content: Content::Data,
    }]);
    writer.write(&Message::Ping, &[]).await.unwrap();
    writer.write(&blocks, &[Bytes::from("data")]).await.unwrap();
    show("two frames", &frames);

    let disk = DiskId::from_u128(0x0102_0304_0506_0708_090a_0b0c_0d0e_0f10);
    let host: HostName = "ash".parse().unwrap();
    let ids = (disk, CopyId(0x0a0b), MoveId(0x0c0d), host);
    show("ids", &postcard::to_stdvec(&ids).unwrap());
    let lane = LaneId::new(&[7; 32], 2);
    show("a lane's id", &postcard::to_stdvec(&lane).unwrap());
    let runs = [BlockRange::new(3, 5), BlockRange::new(70_000, 1 << 20)];
    let packed = PackedBlocks::from(Vec::from(runs));
    show("packed blocks", &postcard::to_stdvec(&packed).unwrap());

    // These bytes are the same in all versions, so blessing a new version does not excuse a change.
    let path = golden_path("protocol", Version::FIRST.0, "frames.txt");
    bless(&path, || text.clone().into());
    expect_golden(&path, &text);
}
