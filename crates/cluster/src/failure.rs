//! The error with which the controller refuses a request, or says that it cannot answer yet.

use std::fmt::Display;

use tidewater_api::{Problem, ProblemKind};

/// Why a request was not served. The kind of problem decides the HTTP status, and the message is
/// shown to the operator.
#[derive(Clone, Debug, thiserror::Error)]
#[error(transparent)]
pub struct ApiError(pub Problem);

/// The result of anything that can fail a request.
pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    /// The request is malformed, and would be refused in any state of the cluster.
    pub fn invalid(message: impl Display) -> Self {
        Self::new(ProblemKind::Invalid, message)
    }

    /// The caller is not allowed to make this request.
    pub fn forbidden(message: impl Display) -> Self {
        Self::new(ProblemKind::Forbidden, message)
    }

    /// The request names something that does not exist.
    pub fn not_found(message: impl Display) -> Self {
        Self::new(ProblemKind::NotFound, message)
    }

    /// The present state of the cluster does not allow the request.
    pub fn conflict(message: impl Display) -> Self {
        Self::new(ProblemKind::Conflict, message)
    }

    /// Another agent has the caller's name.
    pub fn superseded(message: impl Display) -> Self {
        Self::new(ProblemKind::Superseded, message)
    }

    /// The controller could not decide the request, and the caller should send it again.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(ProblemKind::Unavailable, message)
    }

    fn new(kind: ProblemKind, message: impl Display) -> Self {
        Self(Problem {
            kind,
            message: message.to_string(),
        })
    }

    /// Whether the request was decided and refused, as opposed to not decided at all.
    pub fn is_refusal(&self) -> bool {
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

/// Only this crate may say how its error becomes a response, although it serves none.
#[cfg(feature = "axum")]
impl axum::response::IntoResponse for ApiError {
    fn into_response(self) -> axum::response::Response {
        use axum::http::StatusCode;
        let status = match self.0.kind {
            ProblemKind::Invalid => StatusCode::BAD_REQUEST,
            ProblemKind::Forbidden => StatusCode::FORBIDDEN,
            ProblemKind::NotFound => StatusCode::NOT_FOUND,
            ProblemKind::Conflict | ProblemKind::Superseded => StatusCode::CONFLICT,
            ProblemKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, axum::Json(self.0)).into_response()
    }
}
