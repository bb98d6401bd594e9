//! One `qemu-storage-daemon` that exports one raw image, and its monitor.

use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
};

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use tidewater_rig::{Place, Process, Sandbox, TIMEOUT, wait_for};

use crate::guest::{Attachment, Endpoint, Protocol};

/// Options of the `file` driver.
const DIRECT: &str = "cache.direct=on,aio=native";

/// A running `qemu-storage-daemon`, and the connection to its monitor.
#[derive(Debug)]
pub(crate) struct Daemon {
    pub(crate) process: Process,
    guest_endpoint: Endpoint,
    nbd: SocketAddr,
    monitor: BufReader<TcpStream>,
}

impl Daemon {
    /// Starts a daemon that exports `image`. `number` tells it from other daemons at the same
    /// place. Its block node and its export are both named `disk`.
    pub(crate) fn start(
        sandbox: &Sandbox,
        place: &Place,
        number: usize,
        image: &Path,
        guests: Protocol,
    ) -> Result<Self> {
        let host = place.address();
        let port = 20000 + 2 * u16::try_from(number)?;
        let nbd = SocketAddr::from((host, port));
        let monitor = SocketAddr::from((host, port + 1));
        let file = format!("filename={},discard=unmap,{DIRECT}", image.display());
        let socket = format!(
            "host={host},port={},server=on,wait=off,nodelay=on",
            monitor.port()
        );
        let mut command = place.command("qemu-storage-daemon");
        command
            .arg(format!("--blockdev=driver=file,node-name=file,{file}"))
            .arg("--blockdev=driver=raw,node-name=disk,file=file,discard=unmap")
            .arg(format!(
                "--nbd-server=addr.type=inet,addr.host={host},addr.port={port}"
            ))
            .arg("--export=type=nbd,id=export,node-name=disk,writable=on")
            .arg(format!("--chardev=socket,id=monitor,{socket}"))
            .arg("--monitor=chardev=monitor");
        let guest_endpoint = if guests == Protocol::Vhost {
            let socket = sandbox.path(&format!("qemu-{host}-{number}.sock"));
            let address = format!("addr.type=unix,addr.path={}", socket.display());
            command.arg(format!(
                "--export=type=vhost-user-blk,id=vhost,node-name=disk,writable=on,num-queues=16,{address}"
            ));
            Endpoint::Vhost(socket)
        } else {
            Endpoint::Nbd {
                place: place.clone(),
                uri: format!("nbd://{nbd}/disk"),
            }
        };
        let mut process = sandbox.spawn(&format!("qemu-{host}-{number}"), &mut command)?;
        let stream = wait_for("QEMU's monitor", TIMEOUT, || {
            match process.exit_status()? {
                None => place.connect(monitor, TIMEOUT).map(Some),
                Some(_) => Ok(None),
            }
        })?;
        let Some(stream) = stream else {
            bail!("qemu-storage-daemon did not start")
        };
        let mut daemon = Self {
            process,
            guest_endpoint,
            nbd,
            monitor: BufReader::new(stream),
        };
        daemon.execute("qmp_capabilities", json!({}))?;
        Ok(daemon)
    }

    /// A guest on the same host.
    pub(crate) fn attachment(&self) -> Attachment {
        // Ranges that are trimmed during a mirror were seen to keep their data.
        Attachment {
            endpoint: self.guest_endpoint.clone(),
            trims_are_hints: true,
        }
    }

    /// How another daemon names this one's export.
    pub(crate) fn as_blockdev(&self, node_name: &str) -> Value {
        let host = self.nbd.ip().to_string();
        let port = self.nbd.port().to_string();
        json!({
            "driver": "nbd", "node-name": node_name, "export": "disk", "discard": "unmap",
            "server": {"type": "inet", "host": host, "port": port},
        })
    }

    pub(crate) fn execute(&mut self, command: &str, arguments: Value) -> Result<Value> {
        let request = json!({"execute": command, "arguments": arguments});
        self.monitor
            .get_mut()
            .write_all(request.to_string().as_bytes())?;
        // The greeting and events come on the same stream.
        for line in (&mut self.monitor).lines() {
            let mut message: Value = serde_json::from_str(&line?)?;
            ensure!(
                message["error"].is_null(),
                "QEMU refused {request}: {}",
                message["error"]
            );
            if let Some(answer) = message.get_mut("return") {
                return Ok(answer.take());
            }
        }
        bail!("QEMU ended before it answered {request}")
    }
}
