//! Watching a cluster under TLS: with a real Prometheus and the files shipped for it, or a browser.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_rig::{Cluster, Node, Process, Role, Run, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn metrics_address(agent: &Node) -> SocketAddr {
    (agent.place().address(), 17404).into()
}

fn start_prometheus(cluster: &Cluster, listen: SocketAddr) -> Result<Process> {
    let agents = cluster.with_role(Role::Agent).map(metrics_address);
    let targets: Vec<_> = agents
        .chain([cluster.node("controller-0").listen_address()])
        .collect();
    let example = fs::read_to_string(format!("{DEPLOY}/prometheus.yml"))?.replace("5s", "1s");
    let (settings, _) = example
        .split_once("static_configs:")
        .context("it lists its targets")?;
    let path = |name| cluster.sandbox().path(name);
    fs::write(
        path("prometheus.yml"),
        format!(
            "{settings}static_configs: {}",
            json!([{ "targets": targets }])
        ),
    )?;
    symlink(
        format!("{DEPLOY}/prometheus-rules.yml"),
        path("prometheus-rules.yml"),
    )?;
    symlink(cluster.issue("viewer", "prometheus")?, path("viewer"))?;
    let mut command = Command::new("prometheus");
    command
        .args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"])
        .current_dir(path(""));
    cluster.sandbox().spawn(
        "prometheus",
        command.arg(format!("--web.listen-address={listen}")),
    )
}

/// The first value of `query`, once it has one.
fn ask(prometheus: SocketAddr, query: &str) -> Result<f64> {
    wait_for(query, TIMEOUT, || {
        let mut command = Command::new("promtool");
        command.args([
            "query",
            "instant",
            "--format=json",
            &format!("http://{prometheus}"),
            query,
        ]);
        let answer: Value = serde_json::from_str(&command.run()?)?;
        Ok(answer[0]["value"][1]
            .as_str()
            .context("no series")?
            .parse()?)
    })
}

fn fetch(address: SocketAddr, identity: &Path) -> Command {
    let mut command = Command::new("curl");
    command.args([
        "-fsS",
        "--noproxy",
        "*",
        "--cacert",
        "ca-cert.pem",
        "--cert",
        "client-cert.pem",
    ]);
    command
        .args([
            "--key",
            "client-key.pem",
            &format!("https://{address}/metrics"),
        ])
        .current_dir(identity);
    command
}

/// The linter predates OpenMetrics, in which a counter is described without its `_total`.
fn in_older_format(page: &str) -> String {
    let counters = page
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counters.fold(page.into(), |page, name| {
        page.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

#[test]
fn prometheus_scrapes_every_daemon_and_answers_every_query_of_the_grafana_dashboard() -> Result<()>
{
    run_scenario(three_hosts()?.tls(true), |cluster| {
        for agent in cluster.with_role(Role::Agent) {
            agent.kill();
            let flag = format!("--metrics={}", metrics_address(agent));
            agent.start_with(|command| {
                command.arg(flag);
            })?;
        }
        let prometheus = (cluster.client().address(), 17405).into();
        let _prometheus = start_prometheus(cluster, prometheus)?;
        let disk = cluster.cli().disk_create("db", GIB, "ash")?;
        let mut write = Command::new("/usr/bin/python3");
        write.args(["-m", "nbd", "-c", "h.set_uri_allow_local_file(True)", "-c"]);
        write.arg(format!(
            "h.connect_uri('{}')",
            cluster.guest_uri(&disk.attach_uri, "db")?
        ));
        write.args(["-c", "h.pwrite(b'x' * 65536, 0)"]).run()?;
        cluster.operate("standby add db --to cedar")?;
        cluster.hold("db", "birch")?;

        ask(prometheus, "sum(up) == 4")?;
        ask(
            prometheus,
            "tidewater_agent_disk_written_bytes_total{disk='db'} == 65536",
        )?;
        ask(
            prometheus,
            "tidewater_agent_move_sent_bytes_total{disk='db'} > 0",
        )?;
        ask(
            prometheus,
            "sum(tidewater_agent_copies{state='replica'}) == 2",
        )?;
        for series in [
            "seconds_count{disk='db',request='write'} == 1",
            "seconds_bucket{disk='db',request='write',le='+Inf'} == 1",
            "bytes_total{disk='db',request='write'} == 65536",
        ] {
            ask(
                prometheus,
                &format!("tidewater_agent_disk_request_{series}"),
            )?;
        }
        ask(prometheus, "tidewater_moves{state='ready'} == 1")?;
        let dashboard: Value =
            serde_json::from_slice(&fs::read(format!("{DEPLOY}/grafana-dashboard.json"))?)?;
        for panel in dashboard["panels"].as_array().context("no panels")? {
            for target in panel["targets"].as_array().context("no targets")? {
                let query = target["expr"].as_str().context("no query")?;
                ask(prometheus, &query.replace("$__rate_interval", "1m"))?;
            }
        }

        let ash = metrics_address(cluster.node("ash"));
        let page = cluster.sandbox().path("page");
        fs::write(
            &page,
            in_older_format(&fetch(ash, &cluster.issue("viewer", "vera")?).run()?),
        )?;
        Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(fs::File::open(page)?)
            .run()?;
        let refusal = fetch(ash, &cluster.issue("guest", "db")?)
            .run()
            .err()
            .context("a guest may look")?;
        ensure!(refusal.to_string().contains("403"), refusal);

        cluster.node("controller-0").kill();
        ask(prometheus, "sum(tidewater_agent_controller_reachable) == 0").map(drop)
    })
}

#[test]
fn the_dashboard_command_lets_a_browser_look_through_any_controller_and_change_nothing()
-> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        let controllers = format!(
            "127.0.0.1:1,{}",
            cluster.node("controller-0").listen_address()
        );
        let mut command = Command::new(tidewater_rig::built_binary()?);
        command.args([
            "dashboard",
            "--port=0",
            "--json",
            "--controller",
            &controllers,
            "--tls",
        ]);
        let relay = cluster
            .sandbox()
            .spawn("relay", command.arg(cluster.issue("operator", "olga")?))?;
        let said: Value = wait_for("its address", TIMEOUT, || {
            Ok(serde_json::from_slice(&fs::read(relay.log())?)?)
        })?;
        let printed = said["url"].as_str().unwrap_or_default();
        let (url, key) = printed.split_once("?key=").expect("the URL has a key");
        let with_key = |key: &str, method: &str, path: &str| {
            Command::new("curl")
                .args(["-fsSi", "--path-as-is", "--noproxy", "*", "-X", method])
                .args(["-H", &format!("Tidewater-Dashboard: {key}")])
                .arg(format!("{url}{path}"))
                .run()
        };
        let request = |method: &str, path: &str| with_key(key, method, path);
        assert!(with_key("", "GET", &format!("?key={key}"))?.contains("content-security-policy"));
        assert!(with_key("", "GET", "dashboard/main.js")?.contains("feed("));
        assert!(request("GET", "v1/hosts?rack=south")?.contains("cedar"));
        assert!(request("GET", "v1/whoami")?.contains("viewer"));
        assert!(request("POST", "v1/hosts/ash/cordon").is_err());
        assert!(
            request("POST", "v1/evacuations").is_err_and(|it| format!("{it:?}").contains("403"))
        );
        assert!(request("GET", "v1/registry/backup").is_err());
        for path in [
            "",
            "?key=guess",
            "v1/hosts",
            "metrics",
            "dashboard/../v1/hosts",
        ] {
            for wrong in ["", "guess"] {
                assert!(with_key(wrong, "GET", path).is_err(), "{path}");
            }
        }

        cluster.node("controller-0").kill();
        let mut reload = Command::new("curl");
        let page = reload.args(["-sSi", "--noproxy", "*", printed]).run()?;
        for part in ["text/html", "No controller answers", "http-equiv=refresh"] {
            assert!(page.contains(part), "{page}");
        }
        Ok(())
    })
}
