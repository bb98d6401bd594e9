//! Marks race takers on the few bits where leaves and branches keep emptying and filling.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
};

use tidewater_bitmap::Bitmap;

const LEAF: u64 = 1 << 15;
const BRANCH: u64 = 1 << 21;
const LEN: u64 = 2 * BRANCH;
/// Neighbours in a word, in a leaf, across leaves and across branches.
const BITS: [u64; 8] = [0, 1, 64, LEAF - 1, LEAF, 2 * LEAF, BRANCH - 1, BRANCH];
const ROUNDS: u64 = 50_000;

/// The guest writes, then marks; the copier takes, then reads. Blocks are relaxed atomics, so
/// only the bitmap orders them.
#[test]
fn a_copy_made_under_racing_writes_ends_up_identical() {
    for _ in 0..ROUNDS / 200 {
        let bitmap = Bitmap::new(LEN);
        let [source, copy] = [(); 2].map(|()| BITS.map(|_| AtomicU64::new(0)));
        let copy_pass = || {
            while let Some(run) = bitmap.take_run(0..LEN, 2) {
                for block in run.map(|bit| BITS.binary_search(&bit).unwrap()) {
                    copy[block].fetch_max(source[block].load(Relaxed), Relaxed);
                }
            }
        };
        let writing = AtomicBool::new(true);
        thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| {
                    while writing.load(Relaxed) {
                        copy_pass();
                        thread::yield_now();
                    }
                });
            }
            let guests = [(); 3].map(|()| {
                scope.spawn(|| {
                    for (block, bit) in source.iter().zip(BITS).cycle().take(400) {
                        block.fetch_add(1, Relaxed);
                        bitmap.set(bit..bit + 1);
                    }
                })
            });
            let finished = guests.map(|guest| guest.join().is_ok());
            writing.store(false, Relaxed);
            assert_eq!(finished, [true; 3]);
        });
        copy_pass();
        assert_eq!(
            copy.map(AtomicU64::into_inner),
            source.map(AtomicU64::into_inner)
        );
        assert!(bitmap.is_empty());
    }
}

#[test]
fn a_mark_is_never_hidden_by_its_neighbours_coming_and_going() {
    let bitmap = &Bitmap::new(LEN);
    thread::scope(|scope| {
        for bit in BITS {
            scope.spawn(move || {
                for _ in 0..ROUNDS {
                    bitmap.set(bit..bit + 1);
                    assert!(!bitmap.is_empty());
                    assert!(bitmap.runs(0..LEN).any(|run| run.contains(&bit)));
                    assert_eq!(bitmap.take_run(bit..bit + 1, 1), Some(bit..bit + 1));
                }
            });
        }
    });
    assert_eq!((bitmap.count(), bitmap.next_run(0..LEN)), (0, None));
}
