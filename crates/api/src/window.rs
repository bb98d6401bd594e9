//! Maintenance windows, such as `Mon-Fri 22:00-06:00 Europe/Berlin`.
//!
//! A window has days, hours and a time zone, and any two may be left out. Hours that pass midnight belong to
//! the day on which they begin. They are those of the wall clock, also on the days when that is changed.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use jiff::civil::{Date, Time};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp, ToSpan};

const DAYS: [&str; 7] = [
    "Mondays",
    "Tuesdays",
    "Wednesdays",
    "Thursdays",
    "Fridays",
    "Saturdays",
    "Sundays",
];
/// No window that a person writes is nearly this long.
const TEXT_BYTES_MAX: usize = 200;

/// A period that recurs on some days of each week.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    /// Whether it opens on each day, from Monday on.
    days: [bool; 7],
    opens: Time,
    /// This is on the next day, unless it is later than `opens`.
    closes: Time,
    zone: TimeZone,
}

/// Why a text is not a window.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}. Write a window like \"Mon-Fri 22:00-06:00 Europe/Berlin\"")]
pub struct BadWindow(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Word {
    /// The first and the last of some days in a row.
    Days(usize, usize),
    /// An hour and a minute, and whether `pm` or `am` followed them.
    Clock(i8, i8, Option<bool>),
    To,
    /// Each of the days that are named, or every day if none is.
    Daily,
    /// A comma or an `and` that follows a time.
    And,
}

impl Window {
    /// Parses a window, which is in `default_zone` unless it names one.
    pub fn parse(text: &str, default_zone: TimeZone) -> Result<Self, BadWindow> {
        let bad = |why: &str| BadWindow(why.to_owned());
        if text.len() > TEXT_BYTES_MAX {
            return Err(bad("that is too long"));
        }
        let text = text.trim().replace(['–', '—', '−'], "-").replace("..", "-");
        let zoned = (text.rsplit_once(char::is_whitespace))
            .and_then(|(rest, last)| Some((rest, zone(last.trim_matches(['(', ')']))?)));
        let (rest, zone) = zoned.unwrap_or((&text, default_zone));
        let (mut before, mut after, mut hours) = ([false; 7], [false; 7], None);
        let words = words(rest)?;
        let mut rest = &words[..];
        while !rest.is_empty() {
            rest = match rest {
                [
                    Word::Days(first, _),
                    Word::To,
                    Word::Days(_, last),
                    rest @ ..,
                ]
                | [Word::Days(first, last), rest @ ..] => {
                    let days = if hours.is_none() {
                        &mut before
                    } else {
                        &mut after
                    };
                    (0..=(last + 7 - first) % 7).for_each(|step| days[(first + step) % 7] = true);
                    rest
                }
                [Word::Daily | Word::And, rest @ ..] => rest,
                [
                    Word::Clock(1..=12, _, None),
                    Word::To,
                    Word::Clock(_, _, Some(_)),
                    ..,
                ]
                | [
                    Word::Clock(_, _, Some(_)),
                    Word::To,
                    Word::Clock(1..=12, _, None),
                    ..,
                ] => {
                    return Err(bad("only one of its times says am or pm"));
                }
                [opens @ Word::Clock(..), Word::To, closes, rest @ ..] if hours.is_none() => {
                    hours = Some((time(*opens)?, time(*closes)?));
                    rest
                }
                [Word::Clock(..), ..] if hours.is_some() => {
                    return Err(bad(
                        "a window has one range of hours, so give several windows",
                    ));
                }
                _ => return Err(bad("a range needs a start and an end")),
            };
        }
        if words.is_empty() {
            return Err(bad("it names neither days nor hours"));
        }
        let (opens, closes) = hours.unwrap_or_default();
        Ok(Self {
            days: opening_days(before, after, closes <= opens, &words)?,
            opens,
            closes,
            zone,
        })
    }

    /// The opening that includes `moment`, or else the next one.
    fn opening(&self, moment: Timestamp) -> Option<Range<Timestamp>> {
        let at = |day: Date, time| self.zone.to_timestamp(day.to_datetime(time)).ok();
        let yesterday = self.zone.to_datetime(moment).date().yesterday().ok()?;
        // An opening can vanish in the hour that the clocks skip, so this looks two weeks ahead.
        let days = yesterday.series(1.day()).take(16);
        days.filter(|day| {
            self.days[usize::from(day.weekday().to_monday_zero_offset().unsigned_abs())]
        })
        .filter_map(|day| {
            let last = if self.closes > self.opens {
                day
            } else {
                day.tomorrow().ok()?
            };
            Some(at(day, self.opens)?..at(last, self.closes)?)
        })
        .find(|open| open.end > moment.max(open.start))
    }
}

/// The days on which a window opens, given those that were named `before` and `after` its hours.
fn opening_days(
    before: [bool; 7],
    after: [bool; 7],
    passes_midnight: bool,
    words: &[Word],
) -> Result<[bool; 7], BadWindow> {
    let bad = |why: &str| Err(BadWindow(why.to_owned()));
    let opens_at_24 = (words.windows(2)).any(|it| it == [Word::Clock(24, 0, None), Word::To]);
    let names_next_days = (0..7).all(|day| before[day] == after[(day + 1) % 7]);
    let closing_days = if passes_midnight {
        names_next_days
    } else {
        before == after
    };
    match (before.contains(&true), after.contains(&true)) {
        (false, false) => Ok([true; 7]),
        _ if opens_at_24 => bad(
            "midnight may be the start or the end of a day, so write 00:00 and the day that begins then",
        ),
        (false, true) => Ok(after),
        (true, false) => Ok(before),
        // As in `Friday 11pm to 1am Saturday`.
        (true, true) if closing_days && !words.contains(&Word::And) => Ok(before),
        (true, true) => bad("it has days on both sides of its hours, so give several windows"),
    }
}

/// The first moment from `now` on at which one of `windows` is open, and they have been so for `work` in all.
/// With no window, every moment counts as open. There is no answer for more than some years of work.
pub fn after_open_for(
    windows: &[Window],
    now: Timestamp,
    work: SignedDuration,
) -> Option<Timestamp> {
    const OPENINGS_MAX: usize = 2000;
    if windows.is_empty() {
        return now.checked_add(work).ok();
    }
    let (mut reached, mut left) = (now, work);
    for _ in 0..OPENINGS_MAX {
        let openings = windows.iter().filter_map(|window| window.opening(reached));
        let open = openings.min_by_key(|open| open.start)?;
        let start = open.start.max(reached);
        if left < open.end.duration_since(start) {
            return start.checked_add(left).ok();
        }
        (reached, left) = (open.end, left - open.end.duration_since(start));
    }
    None
}

/// Reads `Europe/Berlin`, `UTC`, `UTC+2` or `+05:30`.
fn zone(word: &str) -> Option<TimeZone> {
    let upper = word.to_uppercase();
    let offset = (upper.strip_prefix("UTC").or(upper.strip_prefix("GMT"))).unwrap_or(&upper);
    let (sign, digits) = match offset.split_at_checked(1) {
        _ if ["", "Z"].contains(&offset) => return Some(TimeZone::UTC),
        Some(("+", digits)) => (1, digits),
        Some(("-", digits)) => (-1, digits),
        _ => return TimeZone::get(word).ok(),
    };
    let (hours, minutes) =
        clock(digits).filter(|(hours, minutes)| *hours <= 14 && *minutes < 60)?;
    let seconds = sign * (i32::from(hours) * 3600 + i32::from(minutes) * 60);
    Offset::from_seconds(seconds).ok().map(TimeZone::fixed)
}

/// Reads `6`, `06:30`, `6.30`, `0630` or `06:30:00`.
fn clock(digits: &str) -> Option<(i8, i8)> {
    let (hour, minute) = match Vec::from_iter(digits.split([':', '.']))[..] {
        [hour, minute] | [hour, minute, "00"] if minute.len() == 2 => (hour, minute),
        [both] if both.len() > 2 => both.split_at_checked(both.len() - 2)?,
        [hour] => (hour, "0"),
        _ => return None,
    };
    let number = |text: &str| i8::try_from(text.parse::<u8>().ok()?).ok();
    number(hour).zip(number(minute))
}

fn time(word: Word) -> Result<Time, BadWindow> {
    let (hour, minute) = match word {
        Word::Clock(24, 0, None) => (0, 0),
        Word::Clock(hour, minute, None) => (hour, minute),
        Word::Clock(hour @ 1..=12, minute, Some(pm)) => (hour % 12 + 12 * i8::from(pm), minute),
        Word::Clock(hour, ..) => return Err(BadWindow(format!("{hour} takes no am or pm"))),
        _ => {
            return Err(BadWindow(
                "its hours end with a day, so give several windows".into(),
            ));
        }
    };
    Time::new(hour, minute, 0, 0)
        .map_err(|_| BadWindow(format!("{hour}:{minute:02} is not a time of day")))
}

fn words(text: &str) -> Result<Vec<Word>, BadWindow> {
    let text = text.to_lowercase().replace(".m.", "m");
    let is_filler = |c: char| c.is_whitespace() || ".:".contains(c);
    let (mut words, mut rest) = (Vec::new(), text.trim_start_matches(is_filler));
    while let Some(first) = rest.chars().next() {
        let continues = |c: char| match first {
            '0'..='9' => c.is_ascii_digit() || ":.".contains(c),
            _ => first.is_alphabetic() && c.is_alphabetic(),
        };
        let length = rest.find(|c| !continues(c)).unwrap_or(rest.len());
        let (word, after) = rest.split_at(length.max(first.len_utf8()));
        let is_day = |day: &&str| word.len() > 1 && day.to_lowercase().starts_with(word);
        let day = DAYS.iter().position(is_day).map(|day| Word::Days(day, day));
        let number = clock(word).map(|(hour, minute)| Word::Clock(hour, minute, None));
        match (word, words.last_mut()) {
            ("am" | "pm", Some(Word::Clock(_, _, half @ None))) => *half = Some(word == "pm"),
            ("and" | "," | "&" | "/", Some(Word::Clock(..))) => words.push(Word::And),
            ("and" | "," | "&" | "/" | "from" | "on" | "every" | "h", _) => {}
            ("-" | "to" | "until" | "till" | "through" | "thru", _) => words.push(Word::To),
            ("daily" | "nightly" | "everyday" | "day", _) => words.push(Word::Daily),
            ("weekday" | "weekdays", _) => words.push(Word::Days(0, 4)),
            ("weekend" | "weekends", _) => words.push(Word::Days(5, 6)),
            ("midnight", _) => words.push(Word::Clock(24, 0, None)),
            ("noon", _) => words.push(Word::Clock(12, 0, Some(true))),
            _ => words.push(day.or(number).ok_or_else(|| {
                let whole = rest.split_whitespace().next().unwrap_or(word);
                BadWindow(format!(
                    "{whole:?} is not a day, a time, or a time zone at the end"
                ))
            })?),
        }
        rest = after.trim_start_matches(is_filler);
    }
    Ok(words)
}

/// Parses a window that is in UTC unless it names a zone.
impl FromStr for Window {
    type Err = BadWindow;

    fn from_str(text: &str) -> Result<Self, BadWindow> {
        Self::parse(text, TimeZone::UTC)
    }
}

/// The clean form, which names the zone, and so means the same on every machine.
impl fmt::Display for Window {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let days = DAYS.iter().zip(self.days).filter(|(_, is_open)| *is_open);
        let days = match Vec::from_iter(days.map(|(name, _)| &name[..3])) {
            days if days.len() == DAYS.len() => "daily".to_owned(),
            days => days.join(","),
        };
        let [opens, closes] = [self.opens, self.closes].map(|time| time.strftime("%H:%M"));
        let zone = Timestamp::now()
            .to_zoned_datetime(self.zone.clone())
            .strftime("%:Q");
        write!(formatter, "{days} {opens}-{closes} {zone}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(windows: &[&str], now: &str, hours: i64) -> String {
        let windows = Vec::from_iter(windows.iter().map(|text| text.parse().unwrap()));
        let work = SignedDuration::from_hours(hours);
        after_open_for(&windows, now.parse().unwrap(), work)
            .unwrap()
            .to_string()
    }

    #[test]
    fn what_people_type_gives_the_clean_form() {
        let nights = "Mon,Tue,Wed,Thu,Fri 22:00-06:00 Europe/Berlin";
        for (typed, clean) in [
            ("Mon-Fri 22:00-06:00 Europe/Berlin", nights),
            (" weekdays from 10pm to 6 a.m. (europe/berlin) ", nights),
            ("2200–0600 Monday through Friday Europe/Berlin", nights),
            ("Mo..Fr: 22.00 - 6.00 Europe/Berlin", nights),
            ("Sat, Sun", "Sat,Sun 00:00-00:00 UTC"),
            ("Fri-Mon 20-24 utc+2", "Mon,Fri,Sat,Sun 20:00-00:00 +02:00"),
            ("Tues & Thurs 12am-noon -0330", "Tue,Thu 00:00-12:00 -03:30"),
            ("Friday 11pm to 1am Saturday", "Fri 23:00-01:00 UTC"),
            ("Mon-Fri 22:00 to 06:00 Tue-Sat Europe/Berlin", nights),
            ("nightly 22-06, Mon-Fri Europe/Berlin", nights),
            ("Mon-Fri daily 22-06 Europe/Berlin", nights),
            ("Sat 2am to 4am Sat", "Sat 02:00-04:00 UTC"),
            ("midnight to 4am", "daily 00:00-04:00 UTC"),
            ("Sat 10pm-midnight", "Sat 22:00-00:00 UTC"),
            ("every day 1:30-5:00 Z", "daily 01:30-05:00 UTC"),
        ] {
            let window = typed.parse::<Window>().unwrap();
            assert_eq!(window.to_string(), clean, "{typed}");
            assert_eq!(clean.parse(), Ok(window));
        }
    }

    #[test]
    fn a_refusal_names_its_cause() {
        for (typed, cause) in [
            ("", "neither days nor hours"),
            ("22:00", "a start and an end"),
            ("Mon-", "a start and an end"),
            ("25:00-26:00", "25:00 is not"),
            ("10-6am", "am or pm"),
            ("22:00-06:00 Europe/Berln", "\"europe/berln\""),
            ("1-2 3-4", "several windows"),
            ("Fri 22:00 - Mon 06:00", "several windows"),
            ("weekdays 22:00-06:00 and weekends", "both sides"),
            ("Fri 22:00-06:00, Sat", "both sides"),
            ("Fri 22:00-06:00 Sun", "both sides"),
            ("Fri 1am to 3am Sat", "both sides"),
            ("Fri midnight to 2am", "the start or the end"),
            ("Sat 24:00-02:00", "the start or the end"),
            ("Mon ☂", "\"☂\""),
        ] {
            let refusal = typed.parse::<Window>().unwrap_err().to_string();
            assert!(refusal.contains(cause), "{typed}: {refusal}");
        }
    }

    #[test]
    fn a_night_belongs_to_the_day_on_which_it_begins() {
        let (fridays, saturday_morning) = (&["Fri 22-06"], "2027-01-09T05:59:00Z");
        assert_eq!(after(fridays, saturday_morning, 0), saturday_morning);
        assert_eq!(
            after(fridays, "2027-01-09T06:00:00Z", 0),
            "2027-01-15T22:00:00Z"
        );
    }

    #[test]
    fn the_night_in_which_the_clocks_go_forward_is_an_hour_shorter() {
        let nights = &["22-06 Europe/Berlin"];
        assert_eq!(
            after(nights, "2027-03-27T12:00:00Z", 8),
            "2027-03-28T21:00:00Z"
        );
    }

    #[test]
    fn windows_that_overlap_count_once() {
        let both = &["1-4", "3-5"];
        assert_eq!(
            after(both, "2027-01-08T00:00:00Z", 5),
            "2027-01-09T02:00:00Z"
        );
    }
}
