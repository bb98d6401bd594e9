//! `demo --rollout`, which reboots every host in turn. The demo is the orchestrator, and a reboot restarts an agent.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tidewater_api::{
    Client, FinishHost, Rollout, RolloutHostState, RolloutOptions, RolloutState, Safeguards,
    StartRollout, TakeHost,
};
use tokio::time::{Duration, sleep};

use super::cluster::Cluster;
use super::{Machine, TIMEOUT};
use crate::output::remark;
use crate::wait;

/// How long a host stays off, so that this can be seen.
const REBOOT: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) async fn run(
    cluster: &mut Cluster,
    client: &Client,
    machines: Vec<Machine>,
) -> Result<Rollout> {
    remark(
        "Their guests are writing. Now: tidewater rollout start --no-reboot --all --max-out 1 --soak 2s",
    );
    let order = StartRollout {
        all: true,
        options: RolloutOptions {
            patch_seconds: Some(REBOOT.as_secs_f64()),
            ..RolloutOptions::default()
        },
        safeguards: Safeguards {
            soak_seconds: Some(2.0),
            ..Safeguards::default()
        },
        ..StartRollout::default()
    };
    let mut rollout = client.start_rollout(&order).await?;
    let id = rollout.id.clone();
    tokio::select! {
        waited = wait::until_ended(client, &mut rollout, TIMEOUT, |_| ()) => waited?,
        failed = orchestrate(cluster, client, &id, &machines) => failed?,
    }
    ensure!(rollout.state == RolloutState::Completed, "{rollout:?}");

    remark("Reading every block back.");
    let checks = machines.into_iter().map(async |machine| {
        drop(machine.attach_uri);
        let guest = machine.guest.await??;
        guest
            .verify(&client.disk(&machine.disk).await?.attach_uri)
            .await?;
        anyhow::Ok(guest.writes)
    });
    let writes: u64 = try_join_all(checks).await?.iter().sum();
    remark(format_args!(
        "Every host was rebooted. No guest saw an error, and all {writes} writes were verified.\n"
    ));
    Ok(client.rollout(&id).await?)
}

/// Has each guest follow its disk, as a hypervisor would, and reboots each host that is ready. It ends only by failing.
async fn orchestrate(
    cluster: &mut Cluster,
    client: &Client,
    id: &str,
    machines: &[Machine],
) -> Result<()> {
    let take = TakeHost {
        worker: "the demo".to_owned(),
        from: None,
    };
    loop {
        for machine in machines {
            machine.migrate(client.disk(&machine.disk).await?.attach_uri);
        }
        for host in client.rollout(id).await?.hosts {
            if host.state == RolloutHostState::Ready
                && client.take_host(id, &host.name, &take).await.is_ok()
            {
                cluster.reboot(host.name.as_str(), REBOOT).await?;
                client
                    .finish_host(id, &host.name, &FinishHost::default())
                    .await?;
            }
        }
        sleep(LOOK_INTERVAL).await;
    }
}
