//! Reaches a bucket of S3, and stands between `object_store` and the wire.
//!
//! The library signs, pages and tries again. But it takes any XML for a listing, ignores that one is cut short, takes a missing
//! bucket for a missing object, and gives each whole request a fixed time. [`Wire`] mends those four.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions, RetryConfig};
use tidewater_api::units::parse_duration;
use tokio::time::timeout;

use crate::bucket::OBJECT_BYTES_MAX;

/// For how long a request is tried again. This and the next are judgements.
const RETRY_TIME: Duration = Duration::from_secs(300);
/// How often the patience for a write may double. With the usual 30 s, a chunk then needs a link of 70 kbit/s.
const DOUBLINGS_MAX: u32 = 4;

/// Opens the bucket `name`, with the settings in the environment.
pub(super) fn open(name: &str) -> Result<AmazonS3> {
    // A bucket with a default retention takes no write without a checksum.
    let mut builder = AmazonS3Builder::new().with_checksum_algorithm(Checksum::SHA256);
    for (variable, value) in std::env::vars_os() {
        let (variable, value) = (variable.to_string_lossy(), value.to_string_lossy());
        if variable.starts_with("AWS_")
            && let Ok(key) = variable.to_ascii_lowercase().parse()
        {
            let value = value.trim();
            ensure!(
                !variable.contains("ENDPOINT_URL") && key != AmazonS3ConfigKey::Endpoint
                    || ["http://", "https://"]
                        .iter()
                        .any(|it| value.to_ascii_lowercase().starts_with(it)),
                "the endpoint in {variable} must begin with https:// or http://"
            );
            builder = builder.with_config(key, value);
        }
    }
    // Without a key, the library would ask a cloud's metadata service for one.
    (builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId)).context(
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL",
    )?;
    let silence = (builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::Timeout)))
        .map_or(Ok(Duration::from_secs(30)), |it| parse_duration(&it))
        .context("cannot read AWS_TIMEOUT")?;
    let retry = RetryConfig {
        max_retries: usize::MAX,
        retry_timeout: RETRY_TIME,
        ..RetryConfig::default()
    };
    // Objects are sealed and requests are signed, so an endpoint without TLS learns no secret.
    let builder = builder.with_bucket_name(name).with_allow_http(true);
    Ok((builder
        .with_retry(retry)
        .with_http_connector(Connector { silence }))
    .build()?)
}

#[derive(Debug)]
struct Connector {
    silence: Duration,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Wire {
            client: ReqwestConnector::default()
                .connect(&options.clone().with_timeout_disabled())?,
            silence: self.silence,
            doublings: AtomicU32::new(0),
            has_answered: AtomicBool::new(false),
        }))
    }
}

#[derive(Debug)]
struct Wire {
    client: HttpClient,
    /// For how long the store may say nothing.
    silence: Duration,
    /// A write is silent for as long as it is being sent, so each that times out doubles the patience for all.
    doublings: AtomicU32,
    has_answered: AtomicBool,
}

fn failure(kind: HttpErrorKind, why: &str) -> HttpError {
    HttpError::new_boxed(kind, why.into())
}

#[async_trait::async_trait]
impl HttpService for Wire {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let silent = || failure(HttpErrorKind::Timeout, "the store has gone silent");
        let is_listing = (request.uri().query()).is_some_and(|it| it.contains("list-type="));
        let is_write = request.body().content_length() > 0;
        let doublings = self.doublings.load(Relaxed) * u32::from(is_write);
        let response = timeout(
            self.silence * (1 << doublings),
            self.client.execute(request),
        )
        .await;
        if response.is_err() && is_write {
            (self.doublings).fetch_max(DOUBLINGS_MAX.min(doublings + 1), Relaxed);
        }
        let (head, body) = match response.unwrap_or_else(|_| Err(silent())) {
            Ok(response) => response.into_parts(),
            // A store that has never answered is more likely mistyped than down, so it is not tried again.
            Err(error)
                if error.kind() == HttpErrorKind::Connect && !self.has_answered.load(Relaxed) =>
            {
                return Err(HttpError::new(HttpErrorKind::Unknown, error));
            }
            Err(error) => return Err(error),
        };
        self.has_answered.store(true, Relaxed);

        let (mut parts, mut body) = (body.bytes_stream(), Vec::new());
        // What is cut off here is longer than any object of an archive, and is refused as damaged.
        while body.len() as u64 <= OBJECT_BYTES_MAX
            && let Some(part) =
                (timeout(self.silence, parts.try_next()).await).map_err(|_| silent())??
        {
            body.extend_from_slice(&part);
        }
        if head.status == 404 && String::from_utf8_lossy(&body).contains("NoSuchBucket") {
            return Err(failure(
                HttpErrorKind::InvalidRequest,
                "the store has no such bucket",
            ));
        } else if is_listing && head.status.is_success() {
            check_listing(&String::from_utf8_lossy(&body))?;
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Fails unless `text` is a page of a listing, and says where the next one begins if there is one.
fn check_listing(text: &str) -> Result<(), HttpError> {
    let document = roxmltree::Document::parse(text).ok();
    let root = (document.as_ref().map(roxmltree::Document::root_element))
        .filter(|it| it.tag_name().name().starts_with("List"))
        .ok_or_else(|| {
            failure(
                HttpErrorKind::Interrupted,
                "the store's answer is no listing",
            )
        })?;
    let field = |name| {
        let found = root.children().find(|it| it.tag_name().name() == name);
        found.and_then(|it| it.text()).unwrap_or_default().trim()
    };
    match field("IsTruncated").eq_ignore_ascii_case("true")
        && field("NextContinuationToken").is_empty()
    {
        true => Err(failure(
            HttpErrorKind::InvalidRequest,
            "the store has cut a listing short, and gives no token for the rest. It must support ListObjectsV2",
        )),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listing_that_is_whole_or_can_be_continued_passes() {
        let page = |fields| format!(r#"<ListBucketResult xmlns="s3">{fields}</ListBucketResult>"#);
        let cut = "<IsTruncated>true</IsTruncated>";
        for (text, is_sound) in [
            (page(String::new()), true),
            (
                page(format!(
                    "{cut}<NextContinuationToken>a</NextContinuationToken>"
                )),
                true,
            ),
            (page(format!("{cut}<NextMarker>a</NextMarker>")), false),
            (
                "<Error><Code>InternalError</Code></Error>".to_owned(),
                false,
            ),
            ("<html>Sign in</html>".to_owned(), false),
            ("<ListBucketResult><Contents>".to_owned(), false),
            (String::new(), false),
        ] {
            assert_eq!(check_listing(&text).is_ok(), is_sound, "{text}");
        }
    }
}
