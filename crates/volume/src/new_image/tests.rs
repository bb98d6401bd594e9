use std::os::unix::fs::FileExt;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, DiskId};

use super::*;
use crate::storage::{Completion, LocalDirectory, Operation};
use crate::{BlockRange, Checksums, Identity, Volume};

const SOUND: [u8; 8192] = [7; 8192];

/// A file that takes its source's blocks unchecked, as sharing does. The source is repaired just afterwards.
#[derive(Debug)]
struct SharingFile {
    contents: Mutex<[u8; SOUND.len()]>,
    sums: Arc<Checksums>,
}

impl File for SharingFile {
    fn share_from(&self, source: &dyn File, bytes: ByteRange) -> io::Result<()> {
        let contents = &mut self.contents.lock()[crate::units::within(&bytes, 0)];
        rustix::io::pread(source.descriptor().unwrap(), contents, bytes.start)?;
        self.sums.check(BlockRange::single(1))?;
        self.sums.repair(1, SOUND[4096..].into()).map(drop)
    }

    fn submit(self: Arc<Self>, _: Operation) -> Completion {
        unreachable!()
    }

    fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
        unreachable!()
    }

    fn write_at(&self, _: &[&[u8]], _: u64) -> io::Result<()> {
        unreachable!()
    }

    fn punch(&self, _: ByteRange) -> io::Result<()> {
        unreachable!()
    }

    fn sync(&self) -> io::Result<()> {
        unreachable!()
    }

    fn length(&self) -> io::Result<u64> {
        unreachable!()
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        unreachable!()
    }

    fn allocated_bytes(&self) -> io::Result<u64> {
        unreachable!()
    }

    fn seek_data(&self, _: u64) -> io::Result<Option<u64>> {
        unreachable!()
    }

    fn seek_hole(&self, _: u64) -> io::Result<u64> {
        unreachable!()
    }
}

#[test]
fn a_repair_of_the_template_leaves_no_damage_in_its_clone() {
    let folder = tempfile::tempdir().unwrap();
    let directory = Arc::new(LocalDirectory(folder.path().into()));
    let identity = Identity {
        disk: DiskId::nil(),
        name: "db".parse().unwrap(),
        copy: CopyId(1),
        image: "image".into(),
    };
    let template = Arc::new(Volume::create(directory.clone(), &identity, 8192).unwrap());
    let sums = Arc::clone(template.image().checksums().unwrap());
    sums.start();
    let (offset, data) = (0, SOUND[..].into());
    template
        .write_blocking(&WriteOp::Data { offset, data })
        .unwrap();
    let frozen_view = template.open_owner_view(0).unwrap();
    let image = std::fs::File::options()
        .write(true)
        .open(folder.path().join("image"));
    image.unwrap().write_all_at(&[8], 5000).unwrap();

    let contents = Mutex::new([0; SOUND.len()]);
    let file = Arc::new(SharingFile { contents, sums });
    let clone = NewImage {
        directory,
        image: Image::new(file.clone(), 8192, None).into(),
        turns: CopyQueue::default(),
    };
    clone.share(&frozen_view, 0..8192).unwrap();
    assert!(*file.contents.lock() == SOUND);
}
