//! What a copy keeps if its agent dies at the very end of a change of drive.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{CopyId, DiskId, DurableEpochs, Epoch};
use tidewater_volume::storage::{Directory, LocalDirectory};
use tidewater_volume::{CHECKSUM_FILES, IDENTITY_FILE, Identity, Migration, Volume, WriteOp};

#[test]
fn a_copy_that_nobody_has_vouched_for_on_its_new_drive_keeps_its_checksums() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [from, to] =
        [&old, &new].map(|it| Arc::new(LocalDirectory(it.path().into())) as Arc<dyn Directory>);
    let identity = Identity {
        disk: DiskId::nil(),
        name: "db".parse().unwrap(),
        copy: CopyId(1),
        image: "image".into(),
    };
    let volume = Arc::new(Volume::create(Arc::clone(&from), &identity, 8192).unwrap());
    let epochs = DurableEpochs {
        won: Epoch(1),
        asked: Epoch(1),
        ..DurableEpochs::default()
    };
    volume.persist_epochs(epochs).unwrap();
    let (offset, data) = (0, vec![7; 8192].into());
    (volume.write_blocking(&WriteOp::Data { offset, data })).unwrap();
    let mut migration = Migration::begin(&volume, &to, &Arc::default(), 0).unwrap();
    while !migration.step().unwrap() {}
    let draft = fs::File::options()
        .write(true)
        .open(new.path().join("image.new"));
    draft.unwrap().write_all_at(&[8], 5000).unwrap();

    volume.close().unwrap();
    migration.finish_image(&identity.image).unwrap();
    let copy = |name: &Path| fs::write(new.path().join(name), fs::read(old.path().join(name))?);
    for entry in fs::read_dir(old.path()).unwrap() {
        let name = entry.unwrap().file_name();
        if !(CHECKSUM_FILES.iter().chain(&["image", IDENTITY_FILE])).any(|it| name == *it) {
            copy(name.as_ref()).unwrap();
        }
    }
    migration.adopt_state().unwrap();
    copy(IDENTITY_FILE.as_ref()).unwrap();
    drop(migration);

    let volume = Volume::open(Arc::clone(&to)).unwrap().unwrap();
    assert_eq!(volume.image().read(0..4096).unwrap(), [7; 4096]);
    assert!(volume.image().read(4096..8192).is_err());
    volume.close().unwrap();
    [from, to]
        .iter()
        .for_each(|it| Volume::erase_identity(&**it).unwrap());
}
