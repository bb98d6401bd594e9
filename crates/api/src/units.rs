//! Sizes, rates and durations, as people write and read them.
//!
//! Sizes count in powers of two, as disks do. Rates count in powers of ten, as links do.

use std::time::Duration;

/// Text that could not be parsed. Each message shows how to write the quantity.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadQuantity {
    /// The text is not a whole number of bytes that fits in 64 bits.
    #[error("write a whole number of bytes, such as 4096, 4K, 512M, 1.5G or 2T")]
    Size,
    /// The text is not a rate above zero with an unambiguous unit.
    #[error(
        "write a rate above zero with its unit, bits or bytes a second, such as 25Gbit or 300MB"
    )]
    Rate,
    /// The text is not a time, or is less than a millisecond.
    #[error("write a time above zero, such as 30s, 1m30s, 2h or 90d")]
    Duration,
    /// The text is not a whole number above zero.
    #[error("write a whole number above zero, such as 500 or 10k")]
    Count,
    /// A rate's unit does not say whether it counts bits or bytes.
    #[error("that could be bits or bytes a second. Write its unit, as in 25Gbit or 300MB")]
    BitsOrBytes,
    /// A time has the unit `M`.
    #[error("M could be minutes or months. Write m for minutes, or d for days")]
    MinutesOrMonths,
    /// A number has a comma.
    #[error("a comma could set off a fraction or thousands. Write 1.5 or 1500")]
    Comma,
}

/// Parses a size such as `4096`, `1.5G`, `10Gi` or `2 TB` into bytes. From `M` upwards, one that is no whole number of
/// bytes is rounded up to 4 KiB.
pub fn parse_size(text: &str) -> Result<u64, BadQuantity> {
    let (number, unit) = Decimal::split(text, BadQuantity::Size)?;
    let size = || {
        let unit = unit.to_ascii_lowercase();
        let (power, _) = scale(without(&unit, &["bytes", "byte", "b"]).unwrap_or(&unit))?;
        let (bytes, is_exact) = number.times(1024_u64.pow(power))?;
        match is_exact {
            true => Some(bytes),
            false => bytes
                .checked_add(1)?
                .checked_next_multiple_of(4096)
                .filter(|_| power > 1),
        }
    };
    size().ok_or(BadQuantity::Size)
}

/// Parses a rate such as `25Gbit`, `100Mbps` or `300 MB/s` into bytes per second. `300`, `300M` and
/// `300Mb` could mean bits or bytes, so they are refused.
pub fn parse_rate(text: &str) -> Result<u64, BadQuantity> {
    let (number, written) = Decimal::split(text, BadQuantity::Rate)?;
    let unit = without(written, &["/second", "/sec", "/s", "/S", "ps"]).unwrap_or(written);
    let lower = unit.to_ascii_lowercase();
    // A lone `b` means bits only in the forms in which links are rated: `Mbps` and `Gb/s`.
    let is_link_rate = written.ends_with("bps") || (unit != written && unit != lower);
    let (prefix, per_byte) = if let Some(prefix) = without(&lower, &["bits", "bit"]) {
        (prefix, Some(8))
    } else if let Some(prefix) = without(&lower, &["bytes", "byte"]) {
        (prefix, Some(1))
    } else {
        let per_byte = match unit.chars().last() {
            Some('B') => Some(1),
            Some('b') if is_link_rate => Some(8),
            _ => None,
        };
        (without(&lower, &["bps", "b"]).unwrap_or(&lower), per_byte)
    };
    let (power, base) = scale(prefix).ok_or(BadQuantity::Rate)?;
    let per_byte = per_byte.ok_or(BadQuantity::BitsOrBytes)?;
    let rate = (number.times(base.pow(power))).map(|(count, _)| count / per_byte);
    rate.filter(|&rate| rate > 0).ok_or(BadQuantity::Rate)
}

/// Parses a number of things above zero, such as `500` or `10k`.
pub fn parse_count(text: &str) -> Result<u64, BadQuantity> {
    let (number, unit) = Decimal::split(text, BadQuantity::Count)?;
    let count = || {
        let (power, base) = scale(&unit.to_ascii_lowercase())?;
        let (count, is_exact) = number.times(base.pow(power))?;
        (is_exact && count > 0).then_some(count)
    };
    count().ok_or(BadQuantity::Count)
}

/// Parses a time above zero, such as `30s`, `1m30s` or `2 hours`. A bare number is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration, BadQuantity> {
    let duration = parse_time(text)?;
    (!duration.is_zero())
        .then_some(duration)
        .ok_or(BadQuantity::Duration)
}

/// Like [`parse_duration`], but the time may be zero.
pub fn parse_time(text: &str) -> Result<Duration, BadQuantity> {
    match Decimal::split(text, BadQuantity::Duration)? {
        (_, "") => parse_time_with_units(&format!("{text}s")),
        _ => parse_time_with_units(text),
    }
}

/// Like [`parse_duration`], but every number needs its unit, and the time may be zero.
pub fn parse_time_with_units(mut text: &str) -> Result<Duration, BadQuantity> {
    let mut total_ms = 0_u64;
    loop {
        let (number, rest) = Decimal::split(text, BadQuantity::Duration)?;
        let (unit, rest) = rest.split_at(
            rest.find(|c: char| !c.is_alphabetic())
                .unwrap_or(rest.len()),
        );
        let unit_ms = match unit.to_ascii_lowercase().as_str() {
            _ if unit == "M" => return Err(BadQuantity::MinutesOrMonths),
            "ms" | "msec" | "millisecond" | "milliseconds" => 1,
            "s" | "sec" | "secs" | "second" | "seconds" => 1000,
            "m" | "min" | "mins" | "minute" | "minutes" => 60_000,
            "h" | "hr" | "hrs" | "hour" | "hours" => 3_600_000,
            "d" | "day" | "days" => 86_400_000,
            "w" | "week" | "weeks" => 7 * 86_400_000,
            _ => return Err(BadQuantity::Duration),
        };
        let sum = (number.times(unit_ms)).and_then(|(part_ms, _)| total_ms.checked_add(part_ms));
        total_ms = sum.ok_or(BadQuantity::Duration)?;
        if rest.is_empty() {
            return Ok(Duration::from_millis(total_ms));
        }
        text = rest.strip_prefix(',').unwrap_or(rest);
    }
}

/// Formats a size, for example as `1.5 GiB`.
pub fn show_size(bytes: u64) -> String {
    scaled(
        bytes,
        1024.0,
        &["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"],
    )
}

/// Formats a rate in bytes, for example as `300 MB/s`.
pub fn show_rate(bytes_per_second: u64) -> String {
    scaled(
        bytes_per_second,
        1000.0,
        &["B/s", "kB/s", "MB/s", "GB/s", "TB/s"],
    )
}

/// Formats a rate in bits, for example as `25 Gbit/s`.
pub fn show_link_rate(bytes_per_second: u64) -> String {
    let units = ["bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"];
    scaled(bytes_per_second.saturating_mul(8), 1000.0, &units)
}

/// Formats a time, for example as `4.2s`, `3m 05s` or `2h 10m`.
pub fn show_seconds(seconds: f64) -> String {
    match Duration::try_from_secs_f64(seconds.round())
        .unwrap_or_default()
        .as_secs()
    {
        ..60 => format!("{seconds:.1}s"),
        whole @ 60..3600 => format!("{}m {:02}s", whole / 60, whole % 60),
        whole => format!("{}h {:02}m", whole / 3600, whole / 60 % 60),
    }
}

/// Formats `count` to about three digits, in the largest of `units` that it reaches.
fn scaled(count: u64, base: f64, units: &[&str]) -> String {
    let mut value = count as f64;
    let mut unit = 0;
    while value >= base && unit + 1 < units.len() {
        value /= base;
        unit += 1;
    }
    let digits = if value < 100.0 {
        format!("{value:.1}")
    } else {
        format!("{value:.0}")
    };
    format!("{} {}", digits.trim_end_matches(".0"), units[unit])
}

/// Removes the first of `suffixes` that `text` has.
fn without<'a>(text: &'a str, suffixes: &[&str]) -> Option<&'a str> {
    suffixes.iter().find_map(|suffix| text.strip_suffix(suffix))
}

/// The exponent and the base that a unit's prefix stands for: 1 and 1000 for `k`, 2 and 1024 for `mi`.
fn scale(prefix: &str) -> Option<(u32, u64)> {
    const PREFIXES: [[&str; 4]; 6] = [
        ["", "", "", ""],
        ["k", "kilo", "ki", "kibi"],
        ["m", "mega", "mi", "mebi"],
        ["g", "giga", "gi", "gibi"],
        ["t", "tera", "ti", "tebi"],
        ["p", "peta", "pi", "pebi"],
    ];
    PREFIXES.iter().zip(0..).find_map(|(names, power)| {
        let column = names.iter().position(|name| *name == prefix)?;
        Some((power, if column < 2 { 1000 } else { 1024 }))
    })
}

/// The exact number `digits / divisor`. Floating point would round large sizes.
struct Decimal {
    digits: u128,
    divisor: u128,
}

impl Decimal {
    /// Splits `text` into the number that it starts with and what follows. Fails with `otherwise` if
    /// there is no number.
    fn split(text: &str, otherwise: BadQuantity) -> Result<(Self, &str), BadQuantity> {
        let text = text.trim();
        let end = text.find(|c: char| !c.is_ascii_digit() && c != '.');
        let (number, unit) = text.split_at(end.unwrap_or(text.len()));
        if unit.starts_with(',') {
            return Err(BadQuantity::Comma);
        }
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = format!("{whole}{fraction}").parse().ok();
        let divisor = u32::try_from(fraction.len()).ok();
        let (digits, divisor) = (digits
            .zip(divisor.and_then(|places| 10_u128.checked_pow(places))))
        .ok_or(otherwise)?;
        Ok((Self { digits, divisor }, unit.trim_start()))
    }

    /// The product rounded down, and whether it is exact.
    fn times(&self, factor: u64) -> Option<(u64, bool)> {
        let product = self.digits.checked_mul(factor.into())?;
        Some((
            (product / self.divisor).try_into().ok()?,
            product.is_multiple_of(self.divisor),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_powers_of_two() {
        let good = [
            ("4096", 4096),
            ("4K", 4096),
            ("512m", 512 << 20),
            ("1.5GiB", 3 << 29),
            ("0.1G", 26_215 * 4096),
            ("1.92T", 515_396_076 * 4096),
        ];
        for (text, bytes) in good.into_iter().chain([("2T", 2 << 40), ("0", 0)]) {
            assert_eq!(parse_size(text), Ok(bytes), "{text}");
        }
        for text in ["", "G", "-1", "1.1K", "1.2.3G", "4X", "4 Gbit", "16384P"] {
            assert_eq!(parse_size(text), Err(BadQuantity::Size), "{text}");
        }
    }

    #[test]
    fn rates_are_decimal_and_never_ambiguous() {
        let good = [
            ("25Gbit", 3_125_000_000),
            ("300MB", 300_000_000),
            ("0.5gbit/s", 62_500_000),
        ];
        for (text, rate) in good.into_iter().chain([("1MiB", 1 << 20), ("1000B", 1000)]) {
            assert_eq!(parse_rate(text), Ok(rate), "{text}");
        }
        for text in ["", "0MB", "1bit", "fast", "3 MB/h", "5XB"] {
            assert_eq!(parse_rate(text), Err(BadQuantity::Rate), "{text}");
        }
        for text in [
            "0", "100", "100/s", "300M", "300Mb", "300mb/s", "300MBPS", "10Mi",
        ] {
            assert_eq!(parse_rate(text), Err(BadQuantity::BitsOrBytes), "{text}");
        }
    }

    #[test]
    fn what_people_type_means_the_same_as_the_clean_form() {
        for text in ["10Gi", "10gi", " 10 GiB\r", "10\u{a0}GB", "10 gigabytes"] {
            assert_eq!(parse_size(text), Ok(10 << 30), "{text}");
        }
        for text in [
            "100Mbps",
            "100 mbps",
            "100 Mb/s",
            "100Mbits/sec",
            "12.5MBps",
            "12.5 MB/s ",
        ] {
            assert_eq!(parse_rate(text), Ok(12_500_000), "{text}");
        }
        for text in [
            "1m30s",
            "1m 30s",
            "1 minute, 30 seconds",
            "90S",
            " 90 ",
            "1.5 min",
        ] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(90)), "{text}");
        }
        assert_eq!(parse_count("2.5k"), Ok(2500));
    }

    #[test]
    fn what_is_ambiguous_is_refused_with_its_cause() {
        assert_eq!(parse_size("1,024M"), Err(BadQuantity::Comma));
        assert_eq!(parse_rate("2,5Gbit"), Err(BadQuantity::Comma));
        assert_eq!(parse_duration("1M"), Err(BadQuantity::MinutesOrMonths));
        for text in ["1m30", "1:30", "1h ago", "1h,", "99999999999999w"] {
            assert_eq!(parse_duration(text), Err(BadQuantity::Duration), "{text}");
        }
    }

    #[test]
    fn a_bare_duration_is_in_seconds() {
        assert_eq!(parse_duration("90"), parse_duration("1.5m"));
        assert_eq!(parse_duration("1d"), Ok(Duration::from_hours(24)));
        assert_eq!(parse_duration("0s"), Err(BadQuantity::Duration));
    }

    #[test]
    fn figures_are_shown_to_about_three_digits() {
        assert_eq!(
            [0, 100, 3 << 29, 2 << 40].map(show_size),
            ["0 B", "100 B", "1.5 GiB", "2 TiB"]
        );
        assert_eq!(show_rate(299_600_000), "300 MB/s");
        assert_eq!(show_link_rate(3_125_000_000), "25 Gbit/s");
        assert_eq!(
            [4.21, 185.0, 7800.0].map(show_seconds),
            ["4.2s", "3m 05s", "2h 10m"]
        );
    }
}
