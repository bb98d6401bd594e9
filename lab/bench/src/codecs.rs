//! Compares LZ4 with zstd's levels on realistic images.
//!
//! Speeds are in one thread's CPU time, so other work on the machine matters little. The data is
//! treated as a stream treats it: blocks of zeroes are left out, each piece is compressed alone, and
//! a piece that shrinks by less than an eighth counts at its full size.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rustix::time::{ClockId, clock_gettime};
use zstd_safe::{CCtx, DCtx};

use crate::{
    images::Image,
    report::{Figures, Report},
    units::{MIB, index},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How much is compressed at a time. A stream uses 512 from 1.4 Gb/s up, and 32 at 100 Mb/s
    #[arg(long, default_value_t = 512)]
    piece_kib: usize,
    /// The levels of zstd
    #[arg(long, value_delimiter = ',', allow_hyphen_values = true)]
    #[arg(default_value = "-20,-7,-3,-1,1,2,3,4,5,6,9,12")]
    levels: Vec<i32>,
}

enum Codec {
    Lz4,
    Zstd(i32, CCtx<'static>, DCtx<'static>),
}

impl Codec {
    fn name(&self) -> String {
        match self {
            Self::Lz4 => "LZ4".into(),
            Self::Zstd(level, ..) => format!("zstd {level}"),
        }
    }

    fn compress(&mut self, data: &[u8], output: &mut [u8]) -> Result<usize> {
        match self {
            Self::Lz4 => Ok(lz4_flex::block::compress_into(data, output)?),
            Self::Zstd(level, encoder, _) => {
                encoder.compress(output, data, *level).map_err(zstd_error)
            }
        }
    }

    fn decompress(&mut self, data: &[u8], output: &mut [u8]) -> Result<usize> {
        match self {
            Self::Lz4 => Ok(lz4_flex::block::decompress_into(data, output)?),
            Self::Zstd(_, _, decoder) => decoder.decompress(output, data).map_err(zstd_error),
        }
    }
}

fn zstd_error(code: usize) -> anyhow::Error {
    anyhow!("zstd failed: {}", zstd_safe::get_error_name(code))
}

pub(crate) fn round(options: &Options, report: &mut Report) -> Result<()> {
    let mut samples = Vec::new();
    for image in Image::ALL {
        samples.push((image.name(), image.load()?.0));
    }
    let mut noise = vec![0; index(128 * MIB)];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    samples.push(("noise", &noise));

    let zstd = |level: &i32| Codec::Zstd(*level, CCtx::create(), DCtx::create());
    let levels = options.levels.iter().map(zstd);
    for mut codec in [Codec::Lz4].into_iter().chain(levels) {
        let mut figures = Figures::default();
        for (name, data) in &samples {
            let totals = measure(&mut codec, data, options.piece_kib << 10)?;
            let bytes = data.len() as f64;
            let mb_s = |time: Duration| bytes / 1e6 / time.as_secs_f64();
            figures.merit(format!("{name}_ratio"), bytes / totals.sent_bytes as f64);
            figures.merit(format!("{name}_compress_mb_s"), mb_s(totals.compressing));
            figures.merit(
                format!("{name}_decompress_mb_s"),
                mb_s(totals.decompressing),
            );
        }
        report.add(&codec.name(), figures);
    }
    Ok(())
}

#[derive(Default)]
struct Totals {
    sent_bytes: usize,
    compressing: Duration,
    decompressing: Duration,
}

fn measure(codec: &mut Codec, data: &[u8], piece_bytes: usize) -> Result<Totals> {
    let mut totals = Totals::default();
    let mut compressed = vec![0; 2 * piece_bytes];
    let mut restored = vec![0; piece_bytes];
    for piece in data.chunks(piece_bytes) {
        let started = thread_cpu_time()?;
        let length = codec.compress(piece, &mut compressed)?;
        let compressed_at = thread_cpu_time()?;
        totals.compressing += compressed_at - started;
        if length > piece.len() - piece.len() / 8 {
            totals.sent_bytes += piece.len();
            continue;
        }
        totals.sent_bytes += length;
        let length = codec.decompress(&compressed[..length], &mut restored)?;
        totals.decompressing += thread_cpu_time()? - compressed_at;
        ensure!(restored[..length] == *piece, "a piece was not restored");
    }
    Ok(totals)
}

fn thread_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}
