//! Tests of which certificates pass a handshake, and of what happens to the connection afterwards.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tempfile::TempDir;
use tidewater_transport::authority::{self, AUTHORITY_KEY_FILE, DEFAULT_VALIDITY};
use tidewater_transport::rustls::client::ResolvesClientCert;
use tidewater_transport::rustls::sign::CertifiedKey;
use tidewater_transport::rustls::{ClientConfig, SignatureScheme};
use tidewater_transport::{
    AUTHORITY_FILE, CERTIFICATE_FILE, Connection, Error, HandshakeLimiter, KEY_FILE, Revocation,
    Role, Security, ThreadPool,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, UnixStream};
use tokio_rustls::TlsConnector;

struct Cluster(TempDir);

impl Cluster {
    fn new() -> Self {
        let cluster = Self(TempDir::new().unwrap());
        authority::init(&cluster.path("authority")).unwrap();
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn issue(&self, role: Role, name: &str, validity: Duration) -> Security {
        authority::issue(
            &self.path("authority"),
            role,
            name,
            &[],
            validity,
            &self.path(name),
        )
        .unwrap();
        Security::load(self.path(name)).unwrap()
    }

    fn member(&self, role: Role, name: &str) -> Security {
        self.issue(role, name, DEFAULT_VALIDITY)
    }

    /// Issues as an operator would, with openssl.
    fn issue_by_hand(&self, directory: &str, subject: &str) -> Result<Security, Error> {
        let out = self.path(directory);
        std::fs::create_dir(&out).unwrap();
        std::fs::copy(
            self.path("authority").join(AUTHORITY_FILE),
            out.join(AUTHORITY_FILE),
        )
        .unwrap();
        self.openssl(&format!(
            "-subj {subject} -keyout {directory}/{KEY_FILE} -out {directory}/{CERTIFICATE_FILE} \
             -CA authority/{AUTHORITY_FILE} -CAkey authority/{AUTHORITY_KEY_FILE} \
             -addext basicConstraints=CA:FALSE"
        ));
        Security::load(out)
    }

    fn openssl(&self, arguments: &str) {
        let arguments = format!("req -x509 -newkey rsa:2048 -nodes {arguments}");
        let mut openssl = Command::new("openssl");
        let output = openssl
            .args(arguments.split(' '))
            .current_dir(&self.0)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// Connects `client` to `server`, and returns the client's end and then the server's.
async fn connect_pair(
    client: &Security,
    server: &Security,
    host_name: &str,
) -> io::Result<(Connection, Connection)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let accept = async { server.accept(listener.accept().await?.0.into()).await };
    tokio::try_join!(client.connect(&address, host_name), accept)
}

/// Makes a TLS handshake with `config`, as an HTTP client would.
async fn call(config: &ClientConfig, server: &Security) -> io::Result<()> {
    let (near, far) = UnixStream::pair()?;
    let connector = TlsConnector::from(Arc::new(config.clone()));
    let connect = connector.connect("anywhere.example".try_into().unwrap(), near);
    tokio::try_join!(connect, server.accept(far.into())).map(drop)
}

#[tokio::test]
async fn each_side_learns_who_the_other_is() {
    let cluster = Cluster::new();
    let ash = cluster.member(Role::Host, "ash");
    let birch = cluster.member(Role::Host, "birch");
    let (near, far) = connect_pair(&ash, &birch, "birch").await.unwrap();
    assert_eq!(
        (near.peer().cloned(), far.peer().cloned()),
        (birch.identity(), ash.identity())
    );
    assert!(near.peer().unwrap().is(Role::Host, "birch"));

    let insecure = Security::insecure();
    let (near, far) = connect_pair(&insecure, &insecure, "birch").await.unwrap();
    assert_eq!((near.peer(), far.peer()), (None, None));
}

#[tokio::test]
async fn only_the_named_host_passes_as_a_peer() {
    let cluster = Cluster::new();
    let ash = cluster.member(Role::Host, "ash");
    let error = connect_pair(&ash, &cluster.member(Role::Host, "cedar"), "birch")
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("host cedar answered, not host birch"),
        "{error}"
    );
    for role in Role::ALL {
        let connected = connect_pair(&ash, &cluster.member(role, "birch"), "birch").await;
        assert_eq!(connected.is_ok(), role == Role::Host, "{role}");
    }
}

#[tokio::test]
async fn only_a_controller_passes_as_the_api_or_the_store() {
    let cluster = Cluster::new();
    let operator = cluster.member(Role::Operator, "olive");
    for config in [
        operator.client_config().unwrap(),
        operator.store_client_config().unwrap(),
    ] {
        for role in Role::ALL {
            let called = call(&config, &cluster.member(role, "server")).await;
            assert_eq!(called.is_ok(), role == Role::Controller, "{role}");
        }
    }
}

#[tokio::test]
async fn a_stranger_passes_in_neither_direction() {
    let ours = Cluster::new();
    let theirs = Cluster::new();
    let ash = ours.member(Role::Host, "ash");
    let stranger = theirs.member(Role::Host, "birch");
    // The stranger trusts us, so every refusal is ours.
    let trusted = |cluster: &Cluster, name| cluster.path(name).join(AUTHORITY_FILE);
    std::fs::copy(trusted(&ours, "ash"), trusted(&theirs, "birch")).unwrap();
    connect_pair(&ash, &stranger, "birch").await.unwrap_err();
    connect_pair(&stranger, &ash, "ash").await.unwrap_err();

    // Until its authority is added to ours, which takes no restart.
    let both = [trusted(&ours, "authority"), trusted(&theirs, "authority")];
    std::fs::write(
        trusted(&ours, "ash"),
        both.map(|path| std::fs::read(path).unwrap()).concat(),
    )
    .unwrap();
    connect_pair(&ash, &stranger, "birch").await.unwrap();
    connect_pair(&stranger, &ash, "ash").await.unwrap();
}

/// Shows one certificate and its intermediates, whoever asks.
#[derive(Debug)]
struct Shown(Arc<CertifiedKey>);

impl ResolvesClientCert for Shown {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

#[tokio::test]
async fn a_long_chain_is_refused_before_it_is_searched() {
    let cluster = Cluster::new();
    let controller = cluster.member(Role::Controller, "ctl");
    let ash = cluster.member(Role::Host, "ash");
    let mut config = ash.client_config().unwrap();
    let own = config.client_auth_cert_resolver.resolve(&[], &[]).unwrap();
    for (intermediates, is_accepted) in [(4, true), (5, false)] {
        let chain = vec![own.cert[0].clone(); 1 + intermediates];
        let shown = Shown(Arc::new(CertifiedKey::new(chain, own.key.clone())));
        config.client_auth_cert_resolver = Arc::new(shown);
        assert_eq!(call(&config, &controller).await.is_ok(), is_accepted);
    }

    // Whoever is given such a chain hears of it at once, and not from the other end of a handshake.
    let path = cluster.path("ash").join(CERTIFICATE_FILE);
    std::fs::write(&path, std::fs::read(&path).unwrap().repeat(6)).unwrap();
    let refusal = Security::load(cluster.path("ash")).unwrap_err().to_string();
    assert!(refusal.contains("5 intermediates"), "{refusal}");
}

#[tokio::test]
async fn an_expired_certificate_is_refused_until_it_is_renewed_in_place() {
    let cluster = Cluster::new();
    let controller = cluster.member(Role::Controller, "main");
    let ash = cluster.issue(Role::Host, "ash", Duration::ZERO);
    let config = ash.client_config().unwrap();
    while Timestamp::now() <= ash.expires_at().unwrap() + SignedDuration::from_secs(1) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    call(&config, &controller).await.unwrap_err();
    connect_pair(&controller, &ash, "ash").await.unwrap_err();

    cluster.member(Role::Host, "ash");
    call(&config, &controller).await.unwrap();
    connect_pair(&controller, &ash, "ash").await.unwrap();
    assert!(ash.expires_at().unwrap() > Timestamp::now() + DEFAULT_VALIDITY / 2);
}

#[tokio::test]
async fn a_half_finished_renewal_leaves_the_old_certificate_in_use() {
    let cluster = Cluster::new();
    let ash = cluster.member(Role::Host, "ash");
    let birch = cluster.member(Role::Host, "birch");
    std::fs::copy(
        cluster.path("birch").join(KEY_FILE),
        cluster.path("ash").join(KEY_FILE),
    )
    .unwrap();
    connect_pair(&birch, &ash, "ash").await.unwrap();
}

#[tokio::test]
async fn a_revoked_host_is_out_until_it_is_issued_a_new_certificate() {
    let cluster = Cluster::new();
    let ash = cluster.member(Role::Host, "ash");
    let birch = cluster.member(Role::Host, "birch");
    let (_near, far) = connect_pair(&birch, &ash, "ash").await.unwrap();
    let cut_off = tokio::spawn(ash.revoked(far.peer()));

    let issued_until = Some(Timestamp::now());
    ash.set_revoked([Revocation {
        bar: None,
        role: Role::Host,
        name: "birch".into(),
        issued_until,
        serials: [].into(),
    }]);
    cut_off.await.unwrap();
    connect_pair(&birch, &ash, "ash").await.unwrap_err();
    connect_pair(&ash, &birch, "birch").await.unwrap_err();
    connect_pair(&cluster.member(Role::Host, "cedar"), &ash, "ash")
        .await
        .unwrap();

    cluster.member(Role::Host, "birch");
    connect_pair(&birch, &ash, "ash").await.unwrap();
    assert!(
        ash.is_revoked(far.peer().unwrap()),
        "the old certificate stays revoked"
    );
}

#[tokio::test]
async fn nothing_more_is_read_from_a_revoked_peer_or_written_to_it_at_either_end() {
    let cluster = Cluster::new();
    let ash = cluster.member(Role::Host, "ash");
    let birch = cluster.member(Role::Host, "birch");
    let (dialled, answered) = connect_pair(&ash, &birch, "birch").await.unwrap();
    let (dialling, accepted) = connect_pair(&birch, &ash, "ash").await.unwrap();
    ash.set_revoked([Revocation {
        bar: None,
        role: Role::Host,
        name: "birch".into(),
        issued_until: Some(Timestamp::MAX),
        serials: [].into(),
    }]);
    for (mut ours, mut theirs) in [(dialled, answered), (accepted, dialling)] {
        theirs.write_u8(1).await.unwrap();
        theirs.flush().await.unwrap();
        ours.read_u8().await.unwrap_err();
        ours.write_u8(1).await.unwrap_err();
    }
}

#[test]
fn a_serial_number_revokes_one_certificate_whatever_the_clocks_said() {
    let cluster = Cluster::new();
    let old = cluster.member(Role::Guest, "db").identity().unwrap();
    let new = cluster.member(Role::Guest, "db").identity().unwrap();
    let mut openssl = Command::new("openssl");
    openssl
        .args(["x509", "-noout", "-serial", "-in"])
        .arg(cluster.path("db").join(CERTIFICATE_FILE));
    let printed = String::from_utf8(openssl.output().unwrap().stdout).unwrap();
    let serial = printed
        .trim()
        .strip_prefix("serial=")
        .unwrap()
        .parse()
        .unwrap();

    let revocation = Revocation {
        bar: None,
        role: Role::Guest,
        name: "db".into(),
        issued_until: Some(old.issued_at - Duration::from_secs(60)),
        serials: [serial].into(),
    };
    assert!(revocation.covers(&new));
    assert!(!revocation.covers(&old));
}

#[tokio::test]
async fn an_operators_own_authority_works() {
    let cluster = Cluster(TempDir::new().unwrap());
    std::fs::create_dir(cluster.path("authority")).unwrap();
    cluster.openssl(&format!(
        "-subj /CN=Example -keyout authority/{AUTHORITY_KEY_FILE} -out authority/{AUTHORITY_FILE}"
    ));
    let ash = cluster
        .issue_by_hand("ash", "/O=Example/OU=host/CN=ash")
        .unwrap();
    let birch = cluster.member(Role::Host, "birch");
    connect_pair(&ash, &birch, "birch").await.unwrap();
    connect_pair(&birch, &ash, "ash").await.unwrap();

    for (directory, subject) in [("none", "/CN=ash"), ("two", "/OU=guest/OU=operator/CN=ash")] {
        let error = cluster.issue_by_hand(directory, subject).unwrap_err();
        assert!(error.to_string().contains("one OU"), "{error}");
    }
}

#[test]
fn a_renewed_key_can_be_read_by_whoever_could_read_the_old_one() {
    let cluster = Cluster::new();
    cluster.member(Role::Guest, "db");
    let key = cluster.path("db").join(KEY_FILE);
    std::fs::set_permissions(&key, PermissionsExt::from_mode(0o640)).unwrap();
    // Only root may give a file away. For others, the test covers just the mode.
    std::os::unix::fs::chown(&key, Some(65534), Some(65534)).ok();
    let old = key.metadata().unwrap();
    cluster.member(Role::Guest, "db");
    let new = key.metadata().unwrap();
    assert_ne!(new.ino(), old.ino());
    assert_eq!(
        (new.uid(), new.gid(), new.mode()),
        (old.uid(), old.gid(), old.mode())
    );
}

#[test]
fn a_renewed_certificate_keeps_its_addresses() {
    let cluster = Cluster::new();
    let addresses = ["10.1.2.3", "fd00::7", "ash.example"].map(String::from);
    let (authority, out) = (cluster.path("authority"), cluster.path("ash"));
    authority::issue(
        &authority,
        Role::Host,
        "ash",
        &addresses,
        DEFAULT_VALIDITY,
        &out,
    )
    .unwrap();
    cluster.member(Role::Host, "ash");
    let mut openssl = Command::new("openssl");
    openssl.args(["x509", "-noout", "-ext", "subjectAltName", "-in"]);
    let names = openssl
        .arg(out.join(tidewater_transport::CERTIFICATE_FILE))
        .output();
    let names = String::from_utf8(names.unwrap().stdout).unwrap();
    let expected = "IP Address:10.1.2.3, IP Address:FD00:0:0:0:0:0:0:7, DNS:ash.example";
    assert!(names.contains(expected), "{names}");
}

#[test]
fn keys_are_private_and_an_authority_is_never_overwritten() {
    let cluster = Cluster::new();
    cluster.member(Role::Guest, "db");
    let authority = cluster.path("authority");
    for key in [
        authority.join(AUTHORITY_KEY_FILE),
        cluster.path("db").join(KEY_FILE),
    ] {
        assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(matches!(
        authority::init(&authority),
        Err(Error::AuthorityExists(_))
    ));

    let with_port = ["10.0.0.1:7000".to_owned()];
    let out = cluster.path("ash");
    authority::issue(
        &authority,
        Role::Host,
        "ash",
        &with_port,
        DEFAULT_VALIDITY,
        &out,
    )
    .unwrap_err();
    assert!(!out.exists());
}

#[test]
fn a_connection_on_its_own_thread_needs_nothing_of_the_runtime_that_accepted_it() {
    let runtime = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap()
    };
    let cluster = Cluster::new();
    let ash = cluster.member(Role::Host, "ash");
    let accepting = runtime();
    let (near, far) = accepting.block_on(connect_pair(&ash, &ash, "ash")).unwrap();
    drop(accepting);

    let message: Vec<u8> = (0..=250).cycle().take(8 << 20).collect();
    let sent = message.clone();
    // Nobody waits for the sender, and the receiver is not `Send`.
    static POOL: ThreadPool = ThreadPool::new("test", 2, 1);
    drop(POOL.serve(0, near, async move |mut near| {
        near.write_all(&sent).await.unwrap();
        near.shutdown().await.unwrap();
    }));
    let received = POOL.serve(0, far, async |mut far| {
        let _local = Rc::new(());
        let mut bytes = Vec::new();
        far.read_to_end(&mut bytes).await.unwrap();
        bytes
    });
    assert!(runtime().block_on(received).unwrap() == message);
}

#[tokio::test]
async fn a_full_limiter_evicts_the_oldest_handshake() {
    let limiter = HandshakeLimiter::new(2, Duration::MAX);
    let oldest = limiter.admit(None, pending::<io::Result<()>>());
    let second = limiter.admit(None, async {
        tokio::task::yield_now().await;
        Ok(())
    });
    for _ in 0..3 {
        limiter.admit(None, async { Ok(()) }).await.unwrap();
    }
    assert_eq!(
        oldest.await.unwrap_err().kind(),
        ErrorKind::ConnectionAborted
    );
    second.await.unwrap();
}

#[tokio::test]
async fn a_flood_from_one_address_evicts_only_itself() {
    let limiter = HandshakeLimiter::new(3, Duration::MAX);
    let [honest, flooder] = [1, 2].map(|last| Some([10, 0, 0, last].into()));
    let slow = limiter.admit(honest, async { Ok(()) });
    let flood = Vec::from_iter((0..100).map(|_| limiter.admit(flooder, async { Ok(()) })));
    slow.await.unwrap();
    for (number, handshake) in flood.into_iter().enumerate() {
        assert_eq!(handshake.await.is_ok(), number >= 98);
    }
}

#[tokio::test]
async fn a_silent_client_runs_out_of_time() {
    let silent =
        HandshakeLimiter::new(2, Duration::from_millis(1)).admit(None, pending::<io::Result<()>>());
    assert_eq!(silent.await.unwrap_err().kind(), ErrorKind::TimedOut);
}
