//! What a guest relies on, in a form that goes along with its memory to another host.

use crate::inflight::SessionState;

/// The upper byte of every encoded mark. No completion is that long.
const TAG: u32 = 0xd7 << 24;
const CODE_MASK: u32 = (1 << 24) - 1;
/// The codes below this one stand for no write session.
const FIRST_SESSION: u32 = 2;

/// The *mark* of a ring that is in use. A server on a migration's destination learns from it whether the
/// guest's writes may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mark {
    /// The guest must get errors on another host, as it does here.
    Unusable,
    /// The guest has stopped with all its writes durable, so it depends on no write session.
    Stopped,
    /// The guest relies on the write session with this code.
    Running(u32),
}

impl Mark {
    /// The mark of a guest that runs.
    pub(crate) fn of(session_state: SessionState) -> Self {
        let SessionState::Bound([word, _]) = session_state else {
            return Self::Unusable;
        };
        let rest = word % u64::from(CODE_MASK - FIRST_SESSION);
        Self::Running(FIRST_SESSION + u32::try_from(rest).expect("it is below the modulus"))
    }

    pub(crate) fn encode(self) -> u32 {
        TAG | match self {
            Self::Unusable => 0,
            Self::Stopped => 1,
            Self::Running(code) => code,
        }
    }

    pub(crate) fn decode(word: u32) -> Option<Self> {
        (word & !CODE_MASK == TAG).then_some(match word & CODE_MASK {
            0 => Self::Unusable,
            1 => Self::Stopped,
            code => Self::Running(code),
        })
    }
}

/// Whether a guest may continue under `session_state`, given what each of its used rings arrived with. A
/// ring that had no room for a mark needs another ring to name the session.
pub(crate) fn may_continue(marks: &[Option<Mark>], session_state: SessionState) -> bool {
    let here = Some(Mark::of(session_state)).filter(|mark| *mark != Mark::Unusable);
    let is_valid = |mark: &Option<Mark>| match mark {
        None => marks.contains(&here),
        Some(mark) => *mark == Mark::Stopped || Some(*mark) == here,
    };
    here.is_some() && marks.iter().all(is_valid)
}
