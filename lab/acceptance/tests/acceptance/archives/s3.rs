//! A real S3 server on loopback, which a test can have throttle, drop or hold requests.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tidewater_rig::{TIMEOUT, wait_until};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

const SLOW_DOWN: &str =
    "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Treatment {
    Serve,
    Throttle,
    /// The request is carried out, and never answered.
    LoseAnswer,
    /// The request is not carried out until [`S3::release`].
    Hold,
}

/// Chooses from a request's method and target, as in `PUT /vault/a/archive`.
type Rule = Box<dyn FnMut(&str) -> Treatment + Send>;

pub(super) struct S3 {
    pub(super) address: SocketAddr,
    /// Has a file for each object of the bucket `vault`.
    pub(super) bucket: PathBuf,
    shared: Arc<Shared>,
    _runtime: Runtime,
}

struct Shared {
    rule: Mutex<Rule>,
    seen: Mutex<Vec<(String, Treatment)>>,
    releases: watch::Sender<()>,
}

impl S3 {
    pub(super) fn start(root: PathBuf) -> Result<Self> {
        let bucket = root.join("vault");
        std::fs::create_dir_all(&bucket)?;
        let mut s3 =
            S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).expect("it has just been made"));
        s3.set_auth(SimpleAuth::from_single("id", "secret"));
        let (s3, runtime) = (
            s3.build(),
            Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?,
        );
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let shared = Arc::new(Shared {
            rule: Mutex::new(Box::new(|_| Treatment::Serve)),
            seen: Mutex::default(),
            releases: watch::Sender::default(),
        });
        let (address, server) = (listener.local_addr()?, Arc::clone(&shared));
        let serve = move |request: Request<Incoming>| {
            let (s3, mut released) = (s3.clone(), server.releases.subscribe());
            let line = format!("{} {}", request.method(), request.uri());
            let treatment = server.rule.lock()(&line);
            server.seen.lock().push((line, treatment));
            async move {
                match treatment {
                    Treatment::Serve => {}
                    Treatment::Throttle => {
                        return Ok(Response::builder()
                            .status(503)
                            .body(SLOW_DOWN.to_owned().into())
                            .expect("it is well formed"));
                    }
                    Treatment::LoseAnswer => {
                        _ = Service::call(&s3, request).await;
                        return std::future::pending().await;
                    }
                    Treatment::Hold => _ = released.changed().await,
                }
                Service::call(&s3, request).await
            }
        };
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(
                    http1::Builder::new()
                        .serve_connection(TokioIo::new(socket), service_fn(serve.clone())),
                );
            }
        });
        Ok(Self {
            address,
            bucket,
            shared,
            _runtime: runtime,
        })
    }

    /// Forgets the requests so far, and treats further ones by `rule`.
    pub(super) fn treat(&self, rule: impl FnMut(&str) -> Treatment + Send + 'static) {
        *self.shared.rule.lock() = Box::new(rule);
        self.shared.seen.lock().clear();
    }

    /// Holds the first request of this `method` whose target has `part`.
    pub(super) fn hold_first(&self, method: &'static str, part: &'static str) {
        let mut is_first = true;
        self.treat(move |line| {
            match line.starts_with(method) && line.contains(part) && std::mem::take(&mut is_first) {
                true => Treatment::Hold,
                false => Treatment::Serve,
            }
        });
    }

    pub(super) fn await_held(&self) -> Result<()> {
        wait_until("a request to be held", TIMEOUT, || {
            Ok(self.count("", Treatment::Hold) > 0)
        })
    }

    pub(super) fn release(&self) {
        self.shared.releases.send_replace(());
    }

    pub(super) fn count(&self, part: &str, treatment: Treatment) -> usize {
        (self.shared.seen.lock().iter())
            .filter(|it| it.0.contains(part) && it.1 == treatment)
            .count()
    }
}
