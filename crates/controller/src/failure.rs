//! Why a request was not served.

use std::fmt::Display;

use tidewater_api::{Problem, ProblemKind};

#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct ApiError(pub Problem);

pub(crate) type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub(crate) fn invalid(message: impl Display) -> Self {
        Self::new(ProblemKind::Invalid, message)
    }

    pub(crate) fn forbidden(message: impl Display) -> Self {
        Self::new(ProblemKind::Forbidden, message)
    }

    pub(crate) fn not_found(message: impl Display) -> Self {
        Self::new(ProblemKind::NotFound, message)
    }

    pub(crate) fn conflict(message: impl Display) -> Self {
        Self::new(ProblemKind::Conflict, message)
    }

    /// No verdict: the caller should ask again.
    pub(crate) fn unavailable(message: impl Display) -> Self {
        Self::new(ProblemKind::Unavailable, message)
    }

    fn new(kind: ProblemKind, message: impl Display) -> Self {
        Self(Problem {
            kind,
            message: message.to_string(),
        })
    }

    pub(crate) fn is_refusal(&self) -> bool {
        self.0.kind != ProblemKind::Unavailable
    }
}

impl From<tidewater_registry::Error> for ApiError {
    fn from(error: tidewater_registry::Error) -> Self {
        match error {
            tidewater_registry::Error::Refused(_) => Self::invalid(error),
            _ => Self::unavailable(error),
        }
    }
}
