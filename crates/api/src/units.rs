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
    /// The text is not a time of at least a millisecond.
    #[error("write a time above zero, such as 30s, 10m, 2h or 90d")]
    Duration,
}

/// Parses a size such as `4096` or `1.5G` into bytes.
pub fn parse_size(text: &str) -> Result<u64, BadQuantity> {
    let size = || {
        let (number, unit) = Decimal::split(text)?;
        let unit = unit.to_ascii_lowercase();
        let prefix = unit
            .strip_suffix("ib")
            .or(unit.strip_suffix('b'))
            .unwrap_or(&unit);
        let (bytes, is_exact) = number.times(1024_u64.pow(power(prefix)?))?;
        is_exact.then_some(bytes)
    };
    size().ok_or(BadQuantity::Size)
}

/// Parses a rate such as `25Gbit` into bytes per second. `300`, `300M` and `300Mb` could mean bits
/// or bytes, so they are refused.
pub fn parse_rate(text: &str) -> Result<u64, BadQuantity> {
    let rate = || {
        let (number, unit) = Decimal::split(text.strip_suffix("/s").unwrap_or(text))?;
        let lower = unit.to_ascii_lowercase();
        let (prefix, base, per_byte) = if let Some(prefix) = lower.strip_suffix("bit") {
            (prefix, 1000_u64, 8)
        } else if let Some(prefix) = unit.strip_suffix("iB") {
            (prefix, 1024, 1)
        } else {
            (unit.strip_suffix('B')?, 1000, 1)
        };
        let (count, _) = number.times(base.pow(power(&prefix.to_ascii_lowercase())?))?;
        Some(count / per_byte).filter(|&rate| rate > 0)
    };
    rate().ok_or(BadQuantity::Rate)
}

/// Parses a time such as `30s` or `2h`. A bare number is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration, BadQuantity> {
    let duration = || {
        let (number, unit) = Decimal::split(text)?;
        let unit_ms = match unit {
            "ms" => 1,
            "" | "s" => 1000,
            "m" | "min" => 60_000,
            "h" => 3_600_000,
            "d" => 86_400_000,
            _ => return None,
        };
        let (milliseconds, _) = number.times(unit_ms)?;
        (milliseconds > 0).then_some(Duration::from_millis(milliseconds))
    };
    duration().ok_or(BadQuantity::Duration)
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

/// The exponent that a unit's prefix stands for: 0 for none, 1 for `k`, and so on.
fn power(prefix: &str) -> Option<u32> {
    ["", "k", "m", "g", "t", "p"]
        .into_iter()
        .zip(0..)
        .find(|(name, _)| *name == prefix)?
        .1
        .into()
}

/// The exact number `digits / divisor`. Floating point would round large sizes.
struct Decimal {
    digits: u128,
    divisor: u128,
}

impl Decimal {
    /// Splits `text` into the number that it starts with and the unit that follows.
    fn split(text: &str) -> Option<(Self, &str)> {
        let end = text
            .find(|c: char| !c.is_ascii_digit() && c != '.')
            .unwrap_or(text.len());
        let (number, unit) = text.split_at(end);
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = format!("{whole}{fraction}").parse().ok()?;
        let divisor = 10_u128.checked_pow(fraction.len().try_into().ok()?)?;
        Some((Self { digits, divisor }, unit.trim_start()))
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
        for text in [
            "", "0", "100", "100/s", "0MB", "1bit", "300M", "300Mb", "fast",
        ] {
            assert_eq!(parse_rate(text), Err(BadQuantity::Rate), "{text}");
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
