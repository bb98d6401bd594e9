//! Turns a fio job into a sequence of requests, each with the time at which it is due.
//!
//! It does no I/O. It follows fio where that matters to a result: random offsets visit every block
//! once before any repeats, and a paced guest that was held up catches up afterwards.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail, ensure};

use super::Job;
use crate::{
    ledger::{Kind, Request},
    units::BLOCK,
};

const KNOWN_OPTIONS: [&str; 12] = [
    "rw",
    "bs",
    "bssplit",
    "offset",
    "iodepth",
    "rate",
    "rwmixread",
    "fsync",
    "norandommap",
    "size",
    "numjobs",
    "random_distribution",
];

/// What a guest does next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// A request that must not be sent until this many seconds after the guest's start.
    Request {
        request: Request,
        due_seconds: f64,
    },
    Flush,
}

#[derive(Debug)]
pub(super) struct Load {
    pub(super) depth: usize,
    /// The size of the largest request. The disk is divided into places of this size, and each request lies in one.
    pub(super) request_bytes: u64,
    /// Each size of request, and the percentage that has it.
    sizes: Vec<(u64, u64)>,
    /// Where the first place begins.
    start: u64,
    mix: Mix,
    offsets: Offsets,
    /// The pace of reads, of writes and of trims.
    paces: [Pace; 3],
    /// Zero means that it never flushes.
    writes_per_flush: u64,
    writes: u64,
    /// Steps that are decided already, such as the flush after a write.
    upcoming: VecDeque<Step>,
    random: fastrand::Rng,
}

#[derive(Clone, Copy, Debug)]
enum Mix {
    Only(Kind),
    ReadsAndWrites {
        read_percent: u64,
    },
    /// Each block is trimmed and then written.
    TrimThenWrite,
}

#[derive(Clone, Copy, Debug, Default)]
struct Pace {
    /// Zero if there is no limit.
    seconds_per_byte: f64,
    due_seconds: f64,
}

#[derive(Debug)]
struct Offsets {
    order: Order,
    /// How many requests fit in this queue's part of the disk.
    count: u64,
    next: u64,
    /// The queues of one disk take its requests' places in turn, so that no two write the same one.
    queue: u64,
    queues: u64,
}

#[derive(Debug)]
enum Order {
    Sequential,
    Shuffled {
        key: u64,
    },
    Independent,
    /// Each zone gets the first percentage of the requests, and is the second of the disk.
    Zoned(Vec<(u64, u64)>),
}

impl Load {
    pub(super) fn new(job: &Job, size_bytes: u64, seed: u64) -> Result<Self> {
        if let Some(option) = job.options().find(|name| !KNOWN_OPTIONS.contains(name)) {
            bail!("a vhost-user guest does not know fio's option `{option}`: use --guests nbd");
        }
        let number = |option, default| job.text(option).map_or(Ok(default), |text| amount(&text));
        let sizes = match job.text("bssplit") {
            Some(text) => pairs(&text).context("give bssplit as SIZE/PERCENT:SIZE/PERCENT")?,
            None => vec![(number("bs", BLOCK)?, 100)],
        };
        let request_bytes = sizes.iter().map(|it| it.0).max().unwrap_or(0);
        let start = match job
            .text("offset")
            .as_deref()
            .and_then(|it| it.strip_suffix('%'))
        {
            Some(percent) => size_bytes / 100 * amount(percent)?,
            None => number("offset", 0)?,
        };
        let start = start - start % request_bytes.max(1);
        let size_bytes = number("size", size_bytes)?.min(size_bytes.saturating_sub(start));
        ensure!(
            (1..=size_bytes).contains(&request_bytes),
            "the guest's requests do not fit its disk"
        );
        let pattern = job.text("rw").context("a guest needs `rw`")?;
        let mix = match pattern.trim_start_matches("rand") {
            "read" => Mix::Only(Kind::Read),
            "write" => Mix::Only(Kind::Write),
            "trim" => Mix::Only(Kind::Trim),
            "trimwrite" => Mix::TrimThenWrite,
            "rw" => Mix::ReadsAndWrites {
                read_percent: number("rwmixread", 50)?,
            },
            _ => bail!("a vhost-user guest does not know `rw={pattern}`: use --guests nbd"),
        };
        ensure!(
            sizes.len() == 1 || pattern.starts_with("rand"),
            "a vhost-user guest knows bssplit only for random requests"
        );
        let mut random = fastrand::Rng::with_seed(seed);
        let order = match (pattern.starts_with("rand"), number("norandommap", 0)?) {
            (false, _) => Order::Sequential,
            (true, _) if let Some(text) = job.text("random_distribution") => Order::Zoned(
                text.strip_prefix("zoned:")
                    .and_then(pairs)
                    .context("a vhost-user guest knows only `zoned:` distributions")?,
            ),
            (true, 0) => Order::Shuffled {
                key: random.u64(..),
            },
            (true, _) => Order::Independent,
        };
        Ok(Self {
            depth: number("iodepth", 1)?.max(1).try_into()?,
            request_bytes,
            sizes,
            start,
            mix,
            offsets: Offsets {
                order,
                count: size_bytes / request_bytes / job.queues()?,
                next: 0,
                queue: 0,
                queues: job.queues()?,
            },
            paces: paces(&job.text("rate").unwrap_or_default())?,
            writes_per_flush: number("fsync", 0)?,
            writes: 0,
            upcoming: VecDeque::new(),
            random,
        })
    }

    pub(super) fn on_queue(mut self, queue: u64) -> Self {
        self.offsets.queue = queue;
        self
    }

    pub(super) fn next_step(&mut self) -> Step {
        if self.upcoming.is_empty() {
            let own = self.offsets.next_index(&mut self.random);
            let place = own * self.offsets.queues + self.offsets.queue;
            let length = self.next_length();
            let offset = self.start + place * self.request_bytes;
            match self.mix {
                Mix::Only(kind) => self.plan(kind, offset, length),
                Mix::ReadsAndWrites { read_percent } => {
                    let kind = self.read_or_write(read_percent);
                    self.plan(kind, offset, length);
                }
                Mix::TrimThenWrite => {
                    self.plan(Kind::Trim, offset, length);
                    self.plan(Kind::Write, offset, length);
                }
            }
        }
        self.upcoming.pop_front().expect("a step was planned")
    }

    /// Whether all requests have the same size.
    pub(super) fn is_uniform(&self) -> bool {
        self.sizes.len() == 1
    }

    fn next_length(&mut self) -> u64 {
        if self.is_uniform() {
            return self.request_bytes;
        }
        let (draw, mut total) = (self.random.u64(..100), 0);
        let drawn = self.sizes.iter().find(|(_, percent)| {
            total += percent;
            draw < total
        });
        drawn.map_or(self.request_bytes, |it| it.0)
    }

    /// As in fio, the rates decide the mix if both directions have one.
    fn read_or_write(&mut self, read_percent: u64) -> Kind {
        let [reads, writes, _] = self.paces;
        let is_read = if reads.seconds_per_byte > 0.0 && writes.seconds_per_byte > 0.0 {
            reads.due_seconds <= writes.due_seconds
        } else {
            self.random.u64(..100) < read_percent
        };
        if is_read { Kind::Read } else { Kind::Write }
    }

    fn plan(&mut self, kind: Kind, offset: u64, length: u64) {
        let pace = &mut self.paces[kind as usize];
        self.upcoming.push_back(Step::Request {
            request: Request {
                kind,
                offset,
                length,
            },
            due_seconds: pace.due_seconds,
        });
        pace.due_seconds += pace.seconds_per_byte * length as f64;
        if kind == Kind::Write {
            self.writes += 1;
            if self.writes.is_multiple_of(self.writes_per_flush) {
                self.upcoming.push_back(Step::Flush);
            }
        }
    }
}

impl Offsets {
    fn next_index(&mut self, random: &mut fastrand::Rng) -> u64 {
        let position = self.next;
        self.next = (position + 1) % self.count;
        match self.order {
            Order::Sequential => position,
            Order::Independent => random.u64(..self.count),
            Order::Shuffled { key } => shuffled(position, self.count, key),
            Order::Zoned(ref zones) => {
                let (mut draw, mut start, mut end) = (random.u64(..100), 0, 0);
                for (requests, size) in zones {
                    (start, end) = (end, end + size);
                    let Some(rest) = draw.checked_sub(*requests) else {
                        break;
                    };
                    draw = rest;
                }
                random.u64(start * self.count..end * self.count) / 100
            }
        }
    }
}

/// Reads a list such as `50/1:50/99` or `4k/70:64k/30`.
fn pairs(text: &str) -> Option<Vec<(u64, u64)>> {
    let pair = |text: &str| {
        let (first, second) = text.split_once('/')?;
        Some((amount(first).ok()?, amount(second).ok()?))
    };
    text.split(':').map(pair).collect()
}

/// A permutation of `0..count`. It permutes the next power of two, and repeats that until the
/// result is in range.
fn shuffled(mut index: u64, count: u64, key: u64) -> u64 {
    let mask = count.next_power_of_two() - 1;
    let shift = mask.count_ones() / 2 + 1;
    loop {
        for _ in 0..3 {
            index = index.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(key) & mask;
            index ^= index >> shift;
        }
        if index < count {
            return index;
        }
    }
}

/// Reads fio's `rate=READS,WRITES,TRIMS`, whose last value also stands for those left out.
fn paces(rates: &str) -> Result<[Pace; 3]> {
    let rates: Vec<_> = rates.split(',').collect();
    let mut paces = [Pace::default(); 3];
    for (position, pace) in paces.iter_mut().enumerate() {
        let rate = rates[position.min(rates.len() - 1)];
        if !rate.is_empty() && amount(rate)? > 0 {
            pace.seconds_per_byte = 1.0 / amount(rate)? as f64;
        }
    }
    Ok(paces)
}

/// Reads a number that may end in `k`, `m` or `g`, which are powers of 1024.
fn amount(text: &str) -> Result<u64> {
    let units = [('k', 10), ('m', 20), ('g', 30)];
    let (digits, shift) = units
        .into_iter()
        .find_map(|(unit, shift)| Some((text.strip_suffix(unit)?, shift)))
        .unwrap_or((text, 0));
    let number: u64 = digits
        .parse()
        .with_context(|| format!("{text:?} is not a number"))?;
    Ok(number << shift)
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    fn steps(job: &Job, blocks: u64) -> impl Iterator<Item = Step> + use<> {
        let mut load = Load::new(job, blocks * BLOCK, 1).unwrap();
        iter::repeat_with(move || load.next_step())
    }

    #[test]
    fn random_writes_visit_every_block_before_any_repeats() {
        let first_pass = steps(&Job::new("randwrite", "4k", 1), 1000).take(1000);
        let mut blocks: Vec<_> = first_pass
            .map(|step| match step {
                Step::Request { request, .. } => request.offset / BLOCK,
                Step::Flush => panic!("the job has no flushes"),
            })
            .collect();
        assert!(!blocks.is_sorted());
        blocks.sort_unstable();
        assert!(blocks.into_iter().eq(0..1000));
    }

    #[test]
    fn each_direction_keeps_its_rate_and_only_writes_count_towards_a_flush() {
        let job = Job::new("randrw", "4k", 8)
            .with("rate", "256k,128k")
            .with("fsync", 8);
        let mut reads_writes_flushes = [0; 3];
        for step in steps(&job, 1000) {
            match step {
                Step::Request { due_seconds, .. } if due_seconds >= 1.0 => break,
                Step::Request { request, .. } => reads_writes_flushes[request.kind as usize] += 1,
                Step::Flush => reads_writes_flushes[2] += 1,
            }
        }
        assert_eq!(reads_writes_flushes, [64, 32, 4]);
    }

    #[test]
    fn a_zone_gets_its_share_of_the_requests() {
        let job = Job::new("randwrite", "4k", 1).with("random_distribution", "zoned:80/10:20/90");
        let is_hot = |step: &Step| matches!(step, Step::Request { request, .. } if request.offset < 100 * BLOCK);
        let hot = steps(&job, 1000).take(10_000).filter(is_hot).count();
        assert!((7800..8200).contains(&hot), "{hot}");
    }

    #[test]
    fn requests_have_each_size_in_its_share_and_begin_at_the_offset() {
        let job = Job::new("randwrite", "4k", 1)
            .with("bssplit", "4k/75:16k/25")
            .with("offset", "400k");
        let mut large = 0;
        for step in steps(&job, 1000).take(10_000) {
            let Step::Request { request, .. } = step else {
                panic!("the job has no flushes")
            };
            assert!(
                request.offset >= 100 * BLOCK && request.offset + request.length <= 1000 * BLOCK
            );
            large += u32::from(request.length == 4 * BLOCK);
        }
        assert!((2300..2700).contains(&large), "{large}");
    }

    #[test]
    fn an_unknown_option_is_refused_and_not_ignored() {
        let job = Job::new("write", "4k", 1).with("thinktime", 1000);
        assert!(Load::new(&job, BLOCK, 1).is_err());
    }
}
