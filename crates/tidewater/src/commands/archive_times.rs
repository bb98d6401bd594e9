//! Reads the times that the `archive` commands take. A wrong guess here deletes backups or restores another one, so none is made.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ZonedDateTime, civil};
use tidewater_api::units::{BadQuantity, parse_time_with_units};

/// Reads `--every`.
pub(super) fn period(text: &str) -> Result<Duration> {
    match parse_time_with_units(text) {
        Ok(time) if !time.is_zero() => Ok(time),
        Ok(_) | Err(BadQuantity::Duration) => {
            bail!("write a time above zero with its unit, such as 6h or 30d")
        }
        Err(ambiguous) => Err(ambiguous.into()),
    }
}

/// Reads `--keep`. Other backup programs take `m` for months. A month or a year counts as the longest that it can be.
pub(super) fn retention(text: &str) -> Result<Duration> {
    let text = text.trim().to_ascii_lowercase();
    let mut units = text.split(|it: char| !it.is_alphabetic());
    ensure!(
        !units.any(|it| it == "m"),
        "m could be minutes or months. Write min or mo"
    );
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(0));
    let days = match unit {
        "mo" | "month" | "months" => 31,
        "y" | "yr" | "year" | "years" => 366,
        _ => return period(&text),
    };
    (period(&format!("{number}d"))?.checked_mul(days)).context("that is too long")
}

/// Reads a time with a zone or an offset, or a local one. A day alone is refused, because either of its ends may be meant.
pub(super) fn moment(text: &str) -> Result<Timestamp> {
    const FORM: &str =
        "give a day and a time, such as \"2027-01-09 12:00\" or 2027-01-09T12:00:00Z";
    let text = text.trim();
    let pieces = Pieces::parse(text).ok().context(FORM)?;
    // The parser would read `12-15` as noon, at an offset of 15 hours.
    let mut fields = text.split(['T', 't', ' ']).skip(1);
    let has_minutes = fields.next().is_some_and(|it| {
        it.bytes()
            .take_while(|it| it.is_ascii_digit() || *it == b':')
            .count()
            >= 4
    });
    let local = civil::DateTime::from_parts(
        pieces.date(),
        pieces.time().filter(|_| has_minutes).context(FORM)?,
    );
    let zone = match (pieces.offset(), pieces.to_time_zone()?) {
        (Some(_), Some(_)) => return Ok(text.parse::<ZonedDateTime>()?.timestamp()),
        (Some(_), None) => return Ok(text.parse()?),
        (None, Some(zone)) => zone,
        (None, None) => TimeZone::try_system()
            .context("this machine's time zone is unknown, so give an offset")?,
    };
    Ok(zone.to_ambiguous_timestamp(local).unambiguous()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retention_needs_a_unit_that_means_only_one_thing() {
        let days = |text| retention(text).ok().map(|it| it.as_secs() / 86_400);
        for text in ["7", "6m", "6M", "6 m", "1y6m", "1d 30m", "0d", "mo", ""] {
            assert_eq!(days(text), None, "{text}");
        }
        for (text, expected) in [
            ("7d", 7),
            ("2 weeks", 14),
            ("6mo", 186),
            (" 6 Months ", 186),
            ("1y", 366),
            ("30min", 0),
        ] {
            assert_eq!(days(text), Some(expected), "{text}");
        }
        assert!(period("6").is_err() && period("30m").is_ok());
    }

    #[test]
    fn a_moment_is_read_in_its_own_zone_or_is_refused() {
        let noon = "2027-01-09T11:00:00Z".parse().ok();
        for text in [
            "2027-01-09T11:00Z",
            "2027-01-09 12:00+01:00",
            "2027-01-09 12:00[+01:00]",
            "2027-01-09T12:00+01[+01]",
        ] {
            assert_eq!(moment(text).ok(), noon, "{text}");
        }
        for text in [
            "2027-01-09",
            "2027-01-09 12-15",
            "2027-01-09 12:00[No/Where]",
            "2027-01-09 12:00+02[+01]",
        ] {
            assert!(moment(text).is_err(), "{text}");
        }
    }
}
