//! The encoding of the standbys' backlogs in a cutover message, for use with `#[serde(with)]`.
//!
//! Each run is sent as its distance from the previous run, and its length. Scattered blocks of a
//! 2 TiB disk then take two or three bytes each, where their two block numbers would take ten.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_volume::{BlockRange, ResumeState, Runs};

type Backlogs = Vec<(ResumeState, Runs)>;

/// Returns the pairs that stand for `runs`. The arithmetic wraps, so any order can be sent.
fn pack(runs: &[BlockRange]) -> impl Iterator<Item = (u64, u64)> {
    let mut end = 0;
    runs.iter().map(move |run| {
        let gap = run.start.wrapping_sub(std::mem::replace(&mut end, run.end));
        (gap, run.end.wrapping_sub(run.start))
    })
}

/// Returns how much of a frame `runs` take.
pub(crate) fn encoded_bytes(runs: &[BlockRange]) -> usize {
    let varint_bytes = |number: u64| number.max(1).ilog2() as usize / 7 + 1;
    pack(runs)
        .map(|(gap, length)| varint_bytes(gap) + varint_bytes(length))
        .sum()
}

pub(super) fn serialize<S: Serializer>(backlogs: &Backlogs, to: S) -> Result<S::Ok, S::Error> {
    let packed: Vec<(_, Vec<_>)> = backlogs
        .iter()
        .map(|(resume_state, runs)| (resume_state, pack(runs).collect()))
        .collect();
    packed.serialize(to)
}

pub(super) fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Backlogs, D::Error> {
    let unpack = |(resume_state, packed): (ResumeState, Vec<(u64, u64)>)| {
        let mut end = 0_u64;
        let runs = packed.into_iter().map(|(gap, length)| {
            let start = end.wrapping_add(gap);
            end = start.wrapping_add(length);
            BlockRange::new(start, end)
        });
        (resume_state, runs.collect())
    };
    Ok(Vec::deserialize(from)?.into_iter().map(unpack).collect())
}
