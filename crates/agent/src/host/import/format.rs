//! Recognizes the image formats that QEMU probes for, so that none of them is taken for raw.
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

/// Names the format of a file that begins with `head` and ends with `tail`, unless it looks raw.
pub(super) fn detect(head: &[u8], tail: &[u8]) -> Option<&'static str> {
    let signed = SIGNATURES.iter().find(|(_, offset, signature)| {
        head.get(*offset..)
            .is_some_and(|rest| rest.starts_with(signature))
    });
    match signed {
        Some((format, ..)) => Some(format),
        None if is_vmdk_descriptor(head) => Some("vmdk"),
        None if tail.starts_with(b"koly\0\0\0\x04") => Some("dmg"),
        None => None,
    }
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
        assert_eq!(detect(b"Bochs Virtual HD Image\0", b""), Some("bochs"));
        assert_eq!(
            detect(b"#!/bin/sh\n#V2.0 Format\nmodprobe cloop", b""),
            Some("cloop")
        );
        assert_eq!(
            detect(b"# By hand\r\n \r\nversion=3\r\n", b""),
            Some("vmdk")
        );
        assert_eq!(detect(&[0; 512], b"koly\0\0\0\x04\0\0\x02\0"), Some("dmg"));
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
