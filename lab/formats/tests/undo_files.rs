//! A common point that version 11 has left in undo files becomes a layer, wherever a crash interrupts that.
//!
//! The stored copies have sixteen blocks, of which the first twelve were full of ones at the cut. No release writes such
//! files any more, so they cannot be made again.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use tidewater_formats::golden_path;
use tidewater_simulation::{Disk, Fault, seeds};
use tidewater_volume::storage::Directory;
use tidewater_volume::{StandbyGroup, Volume};

#[test]
fn a_cut_in_undo_files_survives_crashes_during_its_conversion() {
    let golden = fs::read(golden_path("files", 6, "undo-files.lz4")).unwrap();
    let golden = lz4_flex::block::decompress_size_prepended(&golden).unwrap();
    let copies: Vec<BTreeMap<PathBuf, Vec<u8>>> = postcard::from_bytes(&golden).unwrap();
    seeds(0..1200, || {
        let disk = Disk::default();
        for (name, contents) in &copies[fastrand::usize(..copies.len())] {
            let file = disk.create(name).unwrap();
            file.write_at(&[contents], 0).unwrap();
            file.sync().unwrap();
        }
        disk.sync().unwrap();
        let crash = [Fault::Kill, Fault::PowerCut][fastrand::usize(..2)];
        disk.arm(crash, fastrand::u32(..200));
        Volume::open(Arc::new(disk.clone())).ok();
        disk.crash(crash);
        disk.restart();

        let volume = Arc::new(Volume::open(Arc::new(disk.clone())).unwrap().unwrap());
        let point = StandbyGroup::from_iter([volume]).open(|_| true, u64::MAX);
        let point = point.unwrap().expect("the cut was lost");
        let reader = point.readers.values().next().unwrap();
        let at_cut = [vec![1; 12 * 4096], vec![0; 4 * 4096]].concat();
        assert!(reader.read(0..16 * 4096).unwrap() == at_cut);
        let has = |name: &str| disk.list().iter().any(|(it, _)| it == name);
        assert!(has("layer.0") && !has("undo.0") && !has("layer.1"));
    });
}
