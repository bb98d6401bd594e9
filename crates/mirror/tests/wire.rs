//! Frames between agents arrive as they were sent, or not at all.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use tidewater_mirror::Reply;
use tidewater_mirror::wire::{FrameReader, FrameWriter, exchange_versions};
use tidewater_ownership::{CopyId, CopyLocation, DiskId, DiskRecord, Origin};
use tidewater_version::Version;

async fn frames(count: u8) -> Vec<u8> {
    let mut sent = Vec::new();
    let mut writer = FrameWriter::new(&mut sent);
    for number in 0..count {
        let payload = [Bytes::from("pay"), Bytes::new(), Bytes::from("load")];
        writer.write(&number, &payload).await.unwrap();
    }
    sent
}

/// The frames that are taken from `bytes`, and why no more are.
async fn take(bytes: &[u8], bytes_max: usize) -> (Vec<u8>, ErrorKind) {
    let mut reader = FrameReader::new(bytes, bytes_max);
    let mut numbers = Vec::new();
    loop {
        match reader.read().await {
            Ok((number, payload)) => {
                assert_eq!(payload, "payload");
                numbers.push(number);
            }
            Err(error) => return (numbers, error.kind()),
        }
    }
}

#[tokio::test]
async fn a_stream_that_is_cut_anywhere_yields_only_its_whole_frames() {
    let sent = frames(3).await;
    for length in 0..=sent.len() {
        let whole: Vec<_> = (0..3).take(length / (sent.len() / 3)).collect();
        assert_eq!(
            take(&sent[..length], 64).await,
            (whole, ErrorKind::UnexpectedEof)
        );
    }
}

#[tokio::test]
async fn any_flipped_bit_is_detected() {
    let sent = frames(1).await;
    for bit in 0..sent.len() * 8 {
        let mut damaged = sent.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(
            take(&damaged, 64).await,
            (vec![], ErrorKind::InvalidData),
            "bit {bit}"
        );
    }
}

#[tokio::test]
async fn a_lost_or_repeated_frame_is_detected() {
    let sent = frames(3).await;
    let each: Vec<_> = sent.chunks(sent.len() / 3).collect();
    for second in [each[0], each[2]] {
        assert_eq!(
            take(&[each[0], second].concat(), 64).await,
            (vec![0], ErrorKind::InvalidData)
        );
    }
}

#[tokio::test]
async fn a_frame_that_is_too_large_is_refused_from_its_header_alone() {
    assert_eq!(
        take(&frames(1).await[..16], 6).await,
        (vec![], ErrorKind::InvalidData)
    );
}

#[tokio::test]
async fn consecutive_versions_speak_the_older_and_others_are_refused() {
    let handshake = async |magic: &[u8], version: u32| {
        let theirs = io::Cursor::new([magic, &version.to_le_bytes()].concat());
        exchange_versions(&mut tokio::io::join(theirs, Vec::new())).await
    };
    let Version(ours) = Version::CURRENT;
    for (theirs, agreed) in [(ours - 1, ours - 1), (ours, ours), (ours + 1, ours)] {
        assert_eq!(handshake(b"TIDE", theirs).await.unwrap(), Version(agreed));
    }
    for (magic, theirs, advice) in [
        (b"TIDE", ours + 2, "Upgrade the older"),
        (b"TIDE", 7, "Start a new cluster"),
        (b"HTTP", ours, "not a Tidewater"),
    ] {
        let refusal = handshake(magic, theirs).await.unwrap_err().to_string();
        assert!(refusal.contains(advice), "{refusal}");
    }
}

#[tokio::test]
async fn a_cas_result_arrives_whole_though_its_record_has_empty_fields() {
    let owner = CopyLocation {
        host: "birch".parse().unwrap(),
        copy: CopyId(1),
    };
    let record = DiskRecord::new(
        DiskId::nil(),
        "db".parse().unwrap(),
        512,
        Origin::Zeroes,
        owner,
    );
    let mut sent = Vec::new();
    let reply = Reply::CasResult(Box::new(record.clone()));
    FrameWriter::new(&mut sent)
        .write(&reply, &[])
        .await
        .unwrap();
    let (received, _) = FrameReader::new(&sent[..], 1024).read().await.unwrap();
    assert!(matches!(received, Reply::CasResult(received) if *received == record));
}
