//! The bitmap's targets on a 2 TiB disk, beside two libraries: `cargo bench -p tidewater-bitmap`.

use std::{
    hint::black_box,
    thread,
    time::{Duration, Instant},
};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use tidewater_bitmap::Bitmap;

const BITS: u32 = 1 << 29;
const MEBIBYTE: f64 = (1 << 20) as f64;
const MARKS: u32 = 8_000_000;

/// A set as an agent would share it: the libraries need a lock around them.
trait Candidate: Sync {
    const NAME: &str;
    fn clean() -> Self;
    fn mark(&self, bit: u32);
    fn mark_all(&self);
    fn sum_of_marks(&self) -> u64;
    fn bytes(&self) -> usize;
}

impl Candidate for Bitmap {
    const NAME: &str = "tidewater";
    fn clean() -> Self {
        Self::new(BITS.into())
    }
    fn mark(&self, bit: u32) {
        self.set(bit.into()..u64::from(bit) + 1);
    }
    fn mark_all(&self) {
        self.set(0..self.len());
    }
    fn sum_of_marks(&self) -> u64 {
        self.runs(0..self.len()).flatten().sum()
    }
    fn bytes(&self) -> usize {
        self.memory_bytes()
    }
}

impl Candidate for Mutex<RoaringBitmap> {
    const NAME: &str = "roaring";
    fn clean() -> Self {
        Self::default()
    }
    fn mark(&self, bit: u32) {
        self.lock().insert(bit);
    }
    fn mark_all(&self) {
        self.lock().insert_range(0..BITS);
    }
    fn sum_of_marks(&self) -> u64 {
        self.lock().iter().map(u64::from).sum()
    }
    /// A lower bound.
    fn bytes(&self) -> usize {
        self.lock().serialized_size()
    }
}

impl Candidate for Mutex<FixedBitSet> {
    const NAME: &str = "fixedbitset";
    fn clean() -> Self {
        let mut bits = FixedBitSet::with_capacity(BITS as usize);
        // Untouched pages would all be the kernel's one page of zeroes, and scan from cache.
        black_box(&mut bits).clear();
        Self::new(bits)
    }
    fn mark(&self, bit: u32) {
        self.lock().insert(bit as usize);
    }
    fn mark_all(&self) {
        self.lock().insert_range(..);
    }
    fn sum_of_marks(&self) -> u64 {
        self.lock().ones().map(|bit| bit as u64).sum()
    }
    fn bytes(&self) -> usize {
        size_of_val(self.lock().as_slice())
    }
}

struct Figures {
    clean_mebibytes: f64,
    dirty_mebibytes: f64,
    find: Duration,
}

fn scatter(set: &impl Candidate, marks: u32, seed: u32) {
    let mut random = fastrand::Rng::with_seed(seed.into());
    (0..marks).for_each(|_| set.mark(random.u32(..BITS)));
}

fn time<T>(work: impl FnOnce() -> T) -> Duration {
    let start = Instant::now();
    black_box(work());
    start.elapsed()
}

fn million_marks_per_second<C: Candidate>(threads: u32) -> f64 {
    let set = &C::clean();
    let elapsed = time(|| {
        thread::scope(|scope| {
            for seed in 0..threads {
                scope.spawn(move || scatter(set, MARKS / threads, seed));
            }
        });
    });
    f64::from(MARKS) / elapsed.as_secs_f64() / 1e6
}

fn measure<C: Candidate>() -> Figures {
    let set = C::clean();
    let mebibytes = || set.bytes() as f64 / MEBIBYTE;
    let clean_mebibytes = mebibytes();
    scatter(&set, 1000, 0);
    let scattered_mebibytes = mebibytes();
    let mut finds = [(); 51].map(|()| time(|| black_box(&set).sum_of_marks()));
    finds.sort();
    let find = finds[finds.len() / 2];
    // A tenth of the disk: what random writes dirty during one pass over it.
    scatter(&set, BITS / 10, 1);
    let tenth_mebibytes = mebibytes();
    set.mark_all();
    println!(
        "{:<12}{clean_mebibytes:>10.3}{scattered_mebibytes:>12.3}{tenth_mebibytes:>11.1}{:>9.2}\
         {find:>12.1?}{:>14.1}{:>15.1}",
        C::NAME,
        mebibytes(),
        million_marks_per_second::<C>(1),
        million_marks_per_second::<C>(8),
    );
    Figures {
        clean_mebibytes,
        dirty_mebibytes: tenth_mebibytes.max(mebibytes()),
        find,
    }
}

fn main() {
    println!(
        "            MiB: clean  1,000 bits  10% dirty      all  find 1,000  Mmarks/s on 1  on 8 threads"
    );
    let Figures {
        clean_mebibytes,
        dirty_mebibytes,
        find,
    } = measure::<Bitmap>();
    measure::<Mutex<RoaringBitmap>>();
    let speedup = measure::<Mutex<FixedBitSet>>().find.div_duration_f64(find);

    let verdict = |met| if met { "met" } else { "MISSED" };
    println!(
        "\nclean, under 1 MiB: {clean_mebibytes:.3} MiB, {}",
        verdict(clean_mebibytes < 1.0)
    );
    println!(
        "dirty, at most 70 MiB: {dirty_mebibytes:.1} MiB, {}",
        verdict(dirty_mebibytes <= 70.0)
    );
    println!(
        "finding, 100 times a flat scan: {speedup:.0} times, {}",
        verdict(speedup >= 100.0)
    );
}
