//! What a guest relies on, in a form that goes along with its memory to another host.

use crate::disk::{ExpectedMemory, WriteSessionId};
use crate::inflight::SessionState;

/// The upper byte of every encoded mark. No completion is that long.
const TAG: u32 = 0xd7 << 24;
const CODE_MASK: u32 = (1 << 24) - 1;
/// How many codes a guest that has stopped can have. It is the largest prime that fits a full ring's flags.
const STOPPED_CODES: u16 = 8191;
/// How far apart the codes of two attachments are. It is about the square root of their number.
const STRIDE: u64 = 90;
/// The codes from this one on are those of guests that run. Their number is a prime too.
const FIRST_RUNNING: u32 = STOPPED_CODES as u32 + 2;
/// How many brief marks there are. It is the largest prime that fits beside the flags' lowest bit.
const BRIEF_CODES: u32 = 32_749;

/// The *mark* of a ring that is in use. A server on a migration's destination learns from it whether the
/// guest's writes may have been lost, and whether it is the guest that was expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mark {
    /// The guest must get errors on another host, as it does here.
    Unusable,
    /// The guest has stopped with all its writes durable, so the code is only of its session's second word.
    Stopped(u16),
    /// The guest relies on the write session with this code.
    Running(u32),
    /// What the flags of a full ring can hold of [`Mark::Running`]. It is even, so it does not say "do not kick".
    Brief(u16),
}

impl Mark {
    /// The mark of a guest that has stopped under a server of version 9 which left no code. It suits every session.
    pub(crate) const OLD_STOPPED: Self = Self::Stopped(0);

    /// The mark of a guest that runs.
    pub(crate) fn of(session_state: SessionState) -> Self {
        let SessionState::Bound([first, second]) = session_state else {
            return Self::Unusable;
        };
        let codes = u64::from(CODE_MASK + 1 - FIRST_RUNNING);
        let rest = (first % codes + second % codes) % codes;
        Self::Running(FIRST_RUNNING + u32::try_from(rest).expect("it is below the modulus"))
    }

    /// The mark of a guest that has stopped with all its writes durable. Version 9 has the same code, less one.
    pub(crate) fn stopped([_, second]: WriteSessionId) -> Self {
        let sum = (second >> 32) * STRIDE + (second & u64::from(u32::MAX));
        let rest = sum % u64::from(STOPPED_CODES);
        Self::Stopped(1 + u16::try_from(rest).expect("it is below the modulus"))
    }

    /// The flags of a full ring that runs with this mark.
    pub(crate) fn brief(self) -> u16 {
        match self {
            Self::Running(code) => {
                2 * (1 + u16::try_from(code % BRIEF_CODES).expect("it is below the modulus"))
            }
            Self::Brief(flags) => flags,
            Self::Unusable | Self::Stopped(_) => 0,
        }
    }

    pub(crate) fn encode(self) -> u32 {
        TAG | match self {
            Self::Unusable | Self::Brief(_) => 0,
            Self::Stopped(code) => 1 + u32::from(code),
            Self::Running(code) => code,
        }
    }

    pub(crate) fn decode(word: u32) -> Option<Self> {
        (word & !CODE_MASK == TAG).then(|| match word & CODE_MASK {
            0 => Self::Unusable,
            code @ FIRST_RUNNING.. => Self::Running(code),
            code => Self::Stopped(u16::try_from(code - 1).expect("it is a small code")),
        })
    }
}

/// Whether a guest may continue, given what each of its used rings arrived with, and the memory that is
/// `expected`. A full ring that version 10 has left unmarked needs another ring to name the session.
pub(crate) fn may_continue(marks: &[Option<Mark>], expected: &ExpectedMemory) -> bool {
    let running = |id: &WriteSessionId| Mark::of(SessionState::Bound(*id));
    let is_valid = |mark: &Option<Mark>| {
        expected.ids.iter().any(|id| match mark {
            None => marks.contains(&Some(running(id))),
            Some(Mark::Brief(flags)) => *flags == running(id).brief(),
            Some(Mark::Stopped(_)) if expected.is_trusted => true,
            Some(mark) => [running(id), Mark::stopped(*id), Mark::OLD_STOPPED].contains(mark),
        })
    };
    marks.iter().all(is_valid)
}
