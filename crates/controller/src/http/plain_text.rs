//! Keeps what daemons say from controlling an operator's terminal, or from forging lines there or in a log.
//!
//! This works on a request's JSON and not on its fields, so no new field can be overlooked. A request is not refused for
//! its text, because an honest error may have several lines, and its host's disks would then count as down.

use bytes::Bytes;

/// Returns `json` with a space in the place of each character in its strings that is not plain text.
pub(super) fn flatten(json: Bytes) -> Bytes {
    const DELETE: u8 = 0x7f;
    if json.is_ascii() && !json.contains(&b'\\') && !json.contains(&DELETE) {
        return json;
    }
    // The parser refuses this, as it does a control character of ASCII that a string has without an escape.
    let Ok(mut rest) = str::from_utf8(&json) else {
        return json;
    };
    let mut flat = String::with_capacity(rest.len());
    while let Some((character, length)) = first_character(rest) {
        let spelling;
        (spelling, rest) = rest.split_at(length);
        flat += if is_plain(character) { spelling } else { " " };
    }
    flat.into()
}

/// The character that `json` begins with, and the length of its spelling.
fn first_character(json: &str) -> Option<(char, usize)> {
    let numbered = || char::from_u32(u32::from_str_radix(json.get(2..6)?, 16).ok()?);
    Some(match json.as_bytes() {
        [b'\\', b'\\', ..] => ('\\', 2),
        [b'\\', b'b', ..] => ('\x08', 2),
        [b'\\', b'f', ..] => ('\x0c', 2),
        [b'\\', b'n', ..] => ('\n', 2),
        [b'\\', b'r', ..] => ('\r', 2),
        [b'\\', b'u', ..] => numbered().map_or(('\\', 1), |it| (it, 6)),
        _ => json.chars().next().map(|it| (it, it.len_utf8()))?,
    })
}

fn is_plain(character: char) -> bool {
    let breaks_or_reorders = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    character == '\t' || !(character.is_control() || breaks_or_reorders)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_not_plain_text_is_replaced_however_it_is_spelt() {
        for (json, expected) in [
            (r#""a\nb\rc\bd\fe""#, "a b c d e"),
            (r#""\u001b[2J\u001B\u009b\u202e""#, " [2J   "),
            ("\"a\u{9b}b\u{7f}c\u{2028}\"", "a b c "),
            (r#""\\n \\\n \" \/ \t""#, "\\n \\  \" / \t"),
            (r#""é \u00e9 \ud83c\udf0a""#, "é é 🌊"),
        ] {
            let text: String = serde_json::from_slice(&flatten(json.into())).unwrap();
            assert_eq!(text, expected);
        }
    }
}
