//! Recognizes images of other formats, archives and compressed files, so that none is taken for raw.
//!
//! This looks only at signatures, and parses nothing. A guest can write any of these signatures to
//! a raw disk, so a match is a reason to ask the operator and never a reason to interpret the file.

/// How much of each end of a file [`detect`] needs. QEMU probes the same amount.
pub(super) const PROBE_BYTES: u64 = 512;

/// A format's name as `qemu-img` spells it, the offset of its signature, and the signature.
const SIGNATURES: &[(&str, usize, &[u8])] = &[
    ("qcow", 0, b"QFI\xfb\0\0\0\x01"),
    ("qcow2", 0, b"QFI\xfb"),
    ("qed", 0, b"QED\0"),
    ("vmdk", 0, b"KDMV"),
    ("vmdk", 0, b"COWD"),
    ("vmdk", 0, b"# Disk DescriptorFile"),
    ("vdi", 64, b"\x7f\x10\xda\xbe"),
    ("vhdx", 0, b"vhdxfile"),
    ("vpc", 0, b"conectix"),
    ("luks", 0, b"LUKS\xba\xbe\0\x01"),
    ("parallels", 0, b"WithoutFreeSpace"),
    ("parallels", 0, b"WithouFreSpacExt"),
    ("bochs", 0, b"Bochs Virtual HD Image"),
    ("cloop", 0, b"#!/bin/sh\n#V2.0 Format\n"),
];

/// Files that hold a disk in a way that `qemu-img` cannot read. Each has what it is called, the offset of its
/// signature, and the signature.
const CONTAINERS: &[(&str, usize, &[u8])] = &[
    ("a gzip file", 0, b"\x1f\x8b\x08"),
    ("a bzip2 file", 4, b"1AY&SY"),
    ("an xz file", 0, b"\xfd7zXZ\0"),
    ("an lzma file", 0, b"\x5d\0\0"),
    ("an lzip file", 0, b"LZIP\x01"),
    ("a zstd file", 0, b"\x28\xb5\x2f\xfd"),
    ("a zstd file", 0, b"\x50\x2a\x4d\x18"),
    ("an lz4 file", 0, b"\x04\x22\x4d\x18"),
    ("an lz4 file", 0, b"\x02\x21\x4c\x18"),
    ("an lzop file", 0, b"\x89LZO\0"),
    ("a file from `compress`", 0, b"\x1f\x9d\x90"),
    ("a tar archive, such as an OVA", 257, b"ustar"),
    ("a zip archive", 0, b"PK\x03\x04"),
    ("a 7z archive", 0, b"7z\xbc\xaf\x27\x1c"),
    ("a rar archive", 0, b"Rar!\x1a\x07"),
    ("a cpio archive", 0, b"07070"),
    ("a cpio archive", 0, b"\xc7\x71"),
    ("an ar archive", 0, b"!<arch>\n"),
    ("a Proxmox backup", 0, b"VMA\0"),
    ("a Windows image", 0, b"MSWIM\0\0\0"),
    ("an Android sparse image", 0, b"\x3a\xff\x26\xed"),
    ("an EWF image", 0, b"EVF\t\r\n\xff\0"),
    ("a partclone image", 0, b"partclone-image"),
    ("an export from Ceph", 0, b"rbd diff v"),
    ("an export from Ceph", 0, b"rbd image v"),
    ("a stream from `btrfs send`", 0, b"btrfs-stream\0"),
    ("a stream from `zfs send`", 8, b"\xac\xcb\xba\xf5\x02\0\0\0"),
    ("a VM's saved memory", 0, b"LibvirtQemud"),
    ("an XML file, such as an OVF", 0, b"<?xml"),
];

/// What a file is, if it is not raw. It is displayed with the way to a raw image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Foreign {
    #[error("a qcow2 image. Import it with --format qcow2")]
    Qcow2,
    #[error("a {0} image. Convert it with `qemu-img convert -f {0} -O raw`")]
    Image(&'static str),
    #[error("{0}. Unpack it, and import the disk that it holds")]
    Container(&'static str),
}

/// Says what a file is that begins with `head` and ends with `tail`, unless it looks raw.
pub(super) fn detect(head: &[u8], tail: &[u8]) -> Option<Foreign> {
    let signed = |table: &[(&'static str, usize, &[u8])]| {
        let is_there = |(_, offset, signature): &&(_, usize, &[u8])| {
            (head.get(*offset..)).is_some_and(|rest| rest.starts_with(signature))
        };
        table.iter().find(is_there).map(|(name, ..)| *name)
    };
    // A fixed VHD has only a footer, which was a byte shorter in early versions.
    let has_vhd_footer = tail.windows(8).take(2).any(|it| it == b"conectix");
    match signed(SIGNATURES) {
        Some("qcow2") => Some(Foreign::Qcow2),
        Some(format) => Some(Foreign::Image(format)),
        None if is_vmdk_descriptor(head) => Some(Foreign::Image("vmdk")),
        None if tail.starts_with(b"koly\0\0\0\x04") => Some(Foreign::Image("dmg")),
        None if has_vhd_footer => Some(Foreign::Image("vpc")),
        None if is_old_tar_header(head) && signed(CONTAINERS).is_none() => {
            Some(Foreign::Container("a tar archive"))
        }
        None => signed(CONTAINERS).map(Foreign::Container),
    }
}

/// The oldest kind of tar archive has no signature. Its header holds the sum of its other bytes, in octal.
fn is_old_tar_header(head: &[u8]) -> bool {
    let Some(stored) = head.get(148..156) else {
        return false;
    };
    let sum = |bytes: &[u8]| bytes.iter().copied().map(u32::from).sum::<u32>();
    let expected = sum(head) - sum(stored) + sum(&[b' '; 8]);
    let stored = String::from_utf8_lossy(stored);
    u32::from_str_radix(stored.trim_matches([' ', '\0']), 8) == Ok(expected)
}

/// A VMDK descriptor is text. Its first line that is neither blank nor a comment gives its version.
fn is_vmdk_descriptor(head: &[u8]) -> bool {
    let mut lines = head.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    let first = lines.find(|line| !line.is_empty() && !line.starts_with(b"#"));
    matches!(first, Some(b"version=1" | b"version=2" | b"version=3"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The formats that `qemu-img` can create are tried on real files in the acceptance tests.
    #[test]
    fn the_formats_that_qemu_only_reads_are_recognized() {
        assert_eq!(
            detect(b"Bochs Virtual HD Image\0", b""),
            Some(Foreign::Image("bochs"))
        );
        assert_eq!(
            detect(b"#!/bin/sh\n#V2.0 Format\nmodprobe cloop", b""),
            Some(Foreign::Image("cloop"))
        );
        assert_eq!(
            detect(b"# By hand\r\n \r\nversion=3\r\n", b""),
            Some(Foreign::Image("vmdk"))
        );
        assert_eq!(
            detect(&[0; 512], b"koly\0\0\0\x04\0\0\x02\0"),
            Some(Foreign::Image("dmg"))
        );
    }

    #[test]
    fn archives_compressed_files_and_fixed_vhds_are_recognized() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("disk"), [7; 4096]).unwrap();
        for command in [
            "gzip <disk",
            "xz <disk",
            "tar -c disk",
            "tar -c --format=v7 disk",
        ] {
            let mut shell = std::process::Command::new("sh");
            let made = shell.args(["-c", command]).current_dir(&directory).output();
            let head = Vec::from_iter(made.unwrap().stdout.into_iter().take(512));
            let found = detect(&head, b"");
            assert!(matches!(found, Some(Foreign::Container(_))), "{command}");
        }
        for footer in [&b"conectix\0\0\0\x02"[..], b"\0conectix"] {
            assert_eq!(detect(&[0; 512], footer), Some(Foreign::Image("vpc")));
        }
    }

    #[test]
    fn short_files_and_misplaced_signatures_look_raw() {
        for head in [
            &b""[..],
            b"QFI",
            b"\0QFI\xfb",
            b"text\nversion=1\n",
            &[0; 512],
        ] {
            assert_eq!(detect(head, head), None);
        }
    }
}
