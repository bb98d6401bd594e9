//! Images that QEMU has made are read as QEMU reads them, and damaged ones do no harm.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use fastrand::Rng;
use tidewater_qcow2::{Error, Image};

const SIZE_BYTES: u64 = (5 << 20) + 512;
const OPTIONS: [&str; 8] = [
    "compat=0.10",
    "cluster_size=64k",
    "cluster_size=512",
    "cluster_size=2M",
    "extended_l2=on",
    "extended_l2=on,cluster_size=16k,preallocation=metadata",
    "compression_type=zstd",
    "lazy_refcounts=on,preallocation=metadata",
];

fn random() -> Rng {
    let seed = std::env::var("TIDEWATER_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
    println!("seed {seed}");
    Rng::with_seed(seed)
}

fn run(directory: &Path, line: &str, more: &[String]) {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().unwrap());
    let output = command
        .args(words)
        .args(more)
        .current_dir(directory)
        .output();
    assert!(
        output.as_ref().unwrap().status.success(),
        "{line}: {output:?}"
    );
}

/// Makes the image `disk`, which has compressed clusters, an internal snapshot, data, zeroes and holes.
fn make_image(directory: &Path, options: &str, random: &mut Rng) {
    let text = Vec::from_iter((0..SIZE_BYTES / 2).map(|_| random.u8(b'a'..b'e')));
    let start = File::create(directory.join("start")).unwrap();
    start.write_all_at(&text, SIZE_BYTES / 2).unwrap();
    let compress = if options.contains("preallocation") {
        "-q"
    } else {
        "-c"
    };
    let convert = format!("qemu-img convert {compress} -f raw -O qcow2 -o {options} start disk");
    run(directory, &convert, &[]);
    run(directory, "qemu-img snapshot -c earlier disk", &[]);
    let change = |byte: u8| {
        let verb = [
            format!("write -P {byte}"),
            "write -z".into(),
            "discard".into(),
        ];
        let (offset, length) = (random.u64(..9000) * 512, random.u64(1..300) * 512);
        format!("-c{} {offset} {length}", verb[usize::from(byte) % 3])
    };
    run(
        directory,
        "qemu-io -f qcow2 disk",
        &Vec::from_iter((1..30).map(change)),
    );
}

/// Reads only what the image describes as data, in pieces of any size, up to [`SIZE_BYTES`].
fn contents(path: &Path, random: &mut Rng) -> Result<Vec<u8>, Error> {
    let image = Image::open(File::open(path)?)?;
    let end = image.size_bytes().min(SIZE_BYTES);
    let mut contents = Vec::new();
    while (contents.len() as u64) < end {
        let start = contents.len() as u64;
        for extent in image.extents(start..end.min(start + random.u64(1..2 << 20)))? {
            let offset = contents.len();
            contents.resize(offset + usize::try_from(extent.length).unwrap(), 0);
            if !extent.hole {
                image.read(offset as u64, &mut contents[offset..])?;
            }
        }
    }
    Ok(contents)
}

#[test]
fn every_kind_of_image_has_the_contents_that_qemu_finds() {
    let random = &mut random();
    for options in OPTIONS {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        make_image(directory, options, random);
        run(directory, "qemu-img convert -f qcow2 -O raw disk raw", &[]);
        let expected = fs::read(directory.join("raw")).unwrap();
        let path = directory.join("disk");
        assert!(contents(&path, random).unwrap() == expected, "{options}");

        let mut whole = vec![1; expected.len()];
        let image = Image::open(File::open(&path).unwrap()).unwrap();
        image.read(0, &mut whole).unwrap();
        assert!(whole == expected, "{options}");
    }
}

#[test]
fn an_image_that_needs_another_file_or_a_key_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for (options, reason) in [
        ("-u -F raw -b /etc/passwd", "names a backing file"),
        ("-o data_file=data", "names a data file"),
        (
            "--object secret,id=key,data=x -o encrypt.format=aes,encrypt.key-secret=key",
            "is encrypted",
        ),
    ] {
        let create = format!("qemu-img create -f qcow2 {options} disk 1M");
        run(directory.path(), &create, &[]);
        let file = File::open(directory.path().join("disk")).unwrap();
        let refusal = Image::open(file).unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn an_image_that_was_cut_short_is_not_taken_to_end_in_zeroes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("disk");
    run(directory.path(), "qemu-img create -f qcow2 disk 1M", &[]);
    run(directory.path(), "qemu-io disk", &["-cwrite 0 1M".into()]);
    let file = File::options().write(true).open(&path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 512).unwrap();
    assert!(matches!(
        contents(&path, &mut random()),
        Err(Error::CutShort)
    ));
}

/// Every byte of the header, and of the first entries of the tables, is changed in turn.
#[test]
fn no_damage_to_the_header_or_the_tables_makes_the_reader_panic() {
    let random = &mut random();
    for options in ["cluster_size=64k", "extended_l2=on,compression_type=zstd"] {
        let directory = tempfile::tempdir().unwrap();
        make_image(directory.path(), options, random);
        let path = directory.path().join("disk");
        let sound = fs::read(&path).unwrap();
        let word = |at: u64| sound[usize::try_from(at).unwrap()..].first_chunk().copied();
        let pointer = |at| u64::from_be_bytes(word(at).unwrap()) & (u64::MAX >> 8);
        let (l1, l2) = (pointer(40), pointer(pointer(40)));
        let file = File::options().write(true).open(&path).unwrap();
        for at in (0..105)
            .chain(l1..l1 + 8)
            .chain(l2..l2 + 32)
            .chain(l2 + 624..l2 + 640)
        {
            for byte in [0xff, random.u8(..), word(at).unwrap()[0]] {
                file.write_all_at(&[byte], at).unwrap();
                contents(&path, random).ok();
            }
        }
    }
}
