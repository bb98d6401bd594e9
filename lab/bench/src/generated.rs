//! Makes up a host from a seed, so that no change is tuned to the files in `lab/workloads`.
//!
//! Every host has 8 GiB of data in 4 to 24 disks, of which a few hold most of it. A disk is full, or is thin and up to
//! 2 TiB large. Its data lies at the front, or is scattered in pieces of 16 KiB to 4 MiB. Its guest, if any, is paced, and
//! sends most of its requests to a small part of the disk. All guests together write less than a twentieth of the link.

use fastrand::Rng;
use serde_json::{Value, json};

const DATA_MIB: f64 = 8192.0;
const LINK_MBIT: u64 = 25_000;
/// What all guests together write at most, in bytes a second.
const WRITE_RATE: u64 = LINK_MBIT * 1_000_000 / 8 / 20;
/// A disk's pieces are made larger until it has no more than this many, because making them is slow.
const PIECES_MAX: f64 = 20_000.0;

/// Returns the workload, in the form of a file.
pub(crate) fn host(seed: u64) -> Value {
    let random = &mut Rng::with_seed(seed);
    let weights = Vec::from_iter((0..random.usize(4..=24)).map(|_| between(random, 1.0, 30.0)));
    let (total, rate) = (
        weights.iter().sum::<f64>(),
        WRITE_RATE / weights.len() as u64,
    );
    let data = weights
        .iter()
        .map(|weight| (DATA_MIB * weight / total).ceil());
    let mut disks = Vec::from_iter(data.map(|mib| disk(random, mib, rate)));
    for _ in 0..random.u8(0..=2) {
        let mut neighbour = disk(random, 256.0, rate);
        neighbour["stays"] = true.into();
        disks.push(neighbour);
    }
    json!({
        "name": format!("host-{seed}"), "link_mbit": LINK_MBIT, "device_gib": 12, "warm_up_s": 1, "baseline_s": 3,
        "sources": 1, "destinations": 1, "qemu": {"gentle_buffer_mib": 16, "gentle_at_once": 2}, "disks": disks,
    })
}

fn disk(random: &mut Rng, data_mib: f64, rate_max: u64) -> Value {
    let size_gib = match random.u8(..4) {
        0 => data_mib / 1024.0,
        _ => between(random, 16.0, 2048.0).ceil(),
    };
    let least_kib = data_mib * 1024.0 / PIECES_MAX;
    let pieces_kib = [16, 64, 256, 1024, 4096].into_iter();
    let pieces_kib = Vec::from_iter(pieces_kib.filter(|kib| f64::from(*kib) >= least_kib));
    json!({
        "count": 1, "size_gib": size_gib, "allocated_mib": data_mib,
        "layout": pick(random, &["front", "scattered", "scattered"]), "piece_kib": pick(random, &pieces_kib),
        "compressible_percent": 0, "standby": false, "guest": guest(random, rate_max),
    })
}

fn guest(random: &mut Rng, rate_max: u64) -> Value {
    let rate = random.u64(rate_max / 4..=rate_max);
    let skew = pick(
        random,
        &["zoned:50/1:50/99", "zoned:80/5:20/95", "zoned:90/2:10/98"],
    );
    let (size, depth) = (
        pick(random, &["8k", "16k", "64k"]),
        pick(random, &[1, 4, 16]),
    );
    match random.u8(..7) {
        0 | 1 => Value::Null,
        2 => {
            json!({"rw": "randread", "bs": size, "iodepth": depth, "rate": rate, "random_distribution": skew})
        }
        3 => {
            json!({"rw": "write", "bs": "128k", "iodepth": depth, "rate": rate, "fsync": 64, "offset": "50%"})
        }
        4 => json!({
            "rw": "randwrite", "bssplit": "4k/40:16k/40:128k/20", "iodepth": depth, "rate": rate,
            "fsync": pick(random, &[0, 16, 128]), "random_distribution": skew,
        }),
        5 => json!({
            "rw": "randrw", "bs": size, "iodepth": depth, "rate": format!("{rate},{}", rate / 2),
            "fsync": pick(random, &[2, 8, 32]), "random_distribution": skew,
        }),
        _ => {
            json!({"rw": "randtrimwrite", "bs": "256k", "iodepth": 1, "rate": rate / 2, "random_distribution": skew})
        }
    }
}

/// Every order of magnitude in the range is equally likely.
fn between(random: &mut Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(random.f64())
}

fn pick<T: Copy>(random: &mut Rng, choices: &[T]) -> T {
    choices[random.usize(..choices.len())]
}
