//! What a token allows and what it does not, tried against the real service over loopback.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tempfile::TempDir;
use tidewater_join::{Authority, Config, Grant, Keys, Token, Unanswered, redeem, serve};
use tidewater_transport::authority::{self, requests};
use tidewater_transport::{Role, Security};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

const HOUR: Duration = Duration::from_hours(1);
/// The address of the only controller, whose name is `ash`.
const ASH: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

struct Cluster {
    directory: TempDir,
    authority: Authority,
    address: SocketAddr,
    service: JoinSet<Result<()>>,
}

impl Cluster {
    async fn start() -> Result<Self> {
        let directory = tempfile::tempdir()?;
        // No other test uses this address, so the port stays free until the service takes it.
        let [a, b, c] = requests::random_bytes();
        let address = TcpListener::bind((Ipv4Addr::new(127, a | 1, b, c), 0))?.local_addr()?;
        let authority = Authority::at(directory.path());
        authority.initialize(address, [("ash".parse()?, ASH)].into())?;
        let mut cluster = Self {
            directory,
            authority,
            address,
            service: JoinSet::new(),
        };
        cluster.restart().await;
        Ok(cluster)
    }

    async fn restart(&mut self) {
        self.service.shutdown().await;
        let config = Config {
            listen: self.address,
            authority: self.directory.path().into(),
        };
        self.service.spawn(serve(config, std::future::pending()));
        while TcpStream::connect(self.address).await.is_err() {
            assert!(
                self.service.try_join_next().is_none(),
                "the service has failed"
            );
        }
    }

    fn token(&self, host: &str) -> Result<Token> {
        self.authority.create_token(&host.parse()?, HOUR, false)
    }
}

/// Keys for every role, as a machine would send that wants more than it is due.
fn keys() -> Keys {
    let generate = |role| (role, requests::generate_key().expect("a key can be made"));
    Role::ALL.map(generate).into()
}

async fn refusal(token: &Token) -> String {
    let outcome = redeem(token, None, &keys()).await;
    outcome.expect_err("the token must be refused").to_string()
}

fn load(grant: &Grant, keys: &Keys, role: Role, out: &Path) -> Result<Security> {
    authority::install(
        out,
        &grant.authority,
        &keys[&role].key,
        &grant.certificates[&role],
    )?;
    Ok(Security::load(out)?)
}

#[tokio::test]
async fn a_token_gives_its_host_the_certificates_of_a_host_and_no_others() -> Result<()> {
    let cluster = Cluster::start().await?;
    let (token, keys) = (cluster.token("birch")?.to_string().parse().unwrap(), keys());
    let grant = redeem(&token, None, &keys).await?;
    assert!(grant.certificates.keys().eq(&[Role::Host, Role::Libvirt]));
    let identity = load(&grant, &keys, Role::Host, tempfile::tempdir()?.path())?.identity();
    assert!(identity.unwrap().is(Role::Host, "birch"));
    Ok(())
}

#[tokio::test]
async fn a_controllers_token_works_only_from_that_controllers_address() -> Result<()> {
    let cluster = Cluster::start().await?;
    let token = cluster.token("ash")?;
    assert!(refusal(&token).await.contains("address must be 127.0.0.2"));
    let grant = redeem(&token, Some(ASH), &keys()).await?;
    assert!(grant.certificates.contains_key(&Role::Controller));
    Ok(())
}

#[tokio::test]
async fn of_machines_that_race_with_one_token_only_one_joins() -> Result<()> {
    let cluster = Cluster::start().await?;
    let token = cluster
        .authority
        .create_token(&"birch".parse()?, HOUR, true)?;
    let race = |token: Token| async move { redeem(&token, None, &keys()).await };
    let racers: JoinSet<_> = vec![token; 16].into_iter().map(race).collect();
    assert_eq!(racers.join_all().await.iter().flatten().count(), 1);
    Ok(())
}

#[tokio::test]
async fn after_a_restart_a_used_token_repeats_its_answer_only_to_the_same_keys() -> Result<()> {
    let mut cluster = Cluster::start().await?;
    let (token, keys) = (cluster.token("birch")?, keys());
    let grant = redeem(&token, None, &keys).await?;
    cluster.service.shutdown().await;
    assert!(
        redeem(&token, None, &keys)
            .await
            .unwrap_err()
            .is::<Unanswered>()
    );
    cluster.restart().await;
    assert_eq!(redeem(&token, None, &keys).await?, grant);
    assert!(refusal(&token).await.contains("has been used"));
    Ok(())
}

#[tokio::test]
async fn a_token_that_is_expired_revoked_or_replaced_is_refused() -> Result<()> {
    let cluster = Cluster::start().await?;
    let expired = cluster
        .authority
        .create_token(&"birch".parse()?, Duration::ZERO, false)?;
    assert!(refusal(&expired).await.contains("expired"));
    let revoked = cluster.token("birch")?;
    assert!(refusal(&expired).await.contains("unknown"));
    cluster.authority.revoke_token(&revoked.host)?;
    assert!(refusal(&revoked).await.contains("unknown"));
    Ok(())
}

#[tokio::test]
async fn a_token_cannot_take_the_name_of_another_host() -> Result<()> {
    let cluster = Cluster::start().await?;
    let (mut altered, early) = (cluster.token("birch")?, cluster.token("cedar")?);
    altered.host = early.host.clone();
    assert!(refusal(&altered).await.contains("unknown"));

    let out = tempfile::tempdir()?;
    authority::issue(
        cluster.directory.path(),
        Role::Host,
        "cedar",
        &[],
        HOUR,
        out.path(),
    )?;
    assert!(refusal(&early).await.contains("already has a certificate"));
    assert!(cluster.token("cedar").is_err());
    let replacement = cluster.authority.create_token(&early.host, HOUR, true)?;
    assert!(redeem(&replacement, None, &keys()).await?.is_replacement);
    Ok(())
}

#[tokio::test]
async fn the_secret_is_not_sent_to_another_authority() -> Result<()> {
    let (cluster, impostor) = (Cluster::start().await?, Cluster::start().await?);
    let mut token = cluster.token("birch")?;
    token.service = impostor.address;
    assert!(refusal(&token).await.contains("the token was not sent"));
    Ok(())
}

/// The authority's certificate is public, and every host holds a certificate that it has signed.
#[tokio::test]
async fn a_host_of_the_cluster_cannot_pose_as_the_authority() -> Result<()> {
    let cluster = Cluster::start().await?;
    let (keys, out) = (keys(), tempfile::tempdir()?);
    let grant = redeem(&cluster.token("birch")?, None, &keys).await?;
    let host = load(&grant, &keys, Role::Host, out.path())?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let socket = TcpStream::connect(listener.local_addr()?).await?;
    let posing = host.accept(listener.accept().await?.0.into());
    let (_, connected) = tokio::join!(posing, requests::connect(socket, &grant.authority));
    assert!(connected.is_err_and(|error| error.to_string().contains("not valid for name")));
    Ok(())
}

#[tokio::test]
async fn a_join_can_be_repeated_after_the_authority_has_failed_in_the_middle() -> Result<()> {
    let cluster = Cluster::start().await?;
    let directory = cluster.directory.path();
    let (token, keys) = (cluster.token("birch")?, keys());
    let mut too_few = keys.clone();
    too_few.remove(&Role::Libvirt);
    redeem(&token, None, &too_few)
        .await
        .expect_err("a key is missing");

    // The certificates cannot be recorded while this link leads nowhere.
    let issued = directory.join("issued");
    assert!(authority::issued(directory)?.is_empty());
    std::fs::remove_dir(&issued).ok();
    std::os::unix::fs::symlink("nowhere/issued", &issued)?;
    redeem(&token, None, &keys)
        .await
        .expect_err("nothing can be recorded");
    std::fs::remove_file(&issued)?;

    let grant = redeem(&token, None, &keys).await?;
    assert!(!grant.is_replacement);
    assert_eq!(authority::issued(directory)?.len(), 2);
    Ok(())
}
