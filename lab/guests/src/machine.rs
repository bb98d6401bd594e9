//! One virtual machine, and its console.

use std::cell::Cell;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Place, Process, Sandbox, TIMEOUT, wait_for};

use crate::boot::{make_boot_disk, make_boot_files, unpacked_loaders, unpacked_packages};
use crate::files::Files;

/// Not a multiple of 64 pages. With one, QEMU 7.2 now and then leaves an emulated processor's last
/// writes out of a migration, whatever the disk is. `journal/guests.md` has the counts.
const MEMORY: &str = "262152K";
/// With RDRAND, Linux seeds its random numbers before it starts the second processor. It otherwise patches
/// their code while the writers run it, which now and then locks an emulated processor up.
const PROCESSOR: &str = "qemu64,+rdrand";
/// Linux patches much more of its code as it boots, so `init.sh` starts the second processor after that.
const KERNEL_OPTIONS: &str = "console=ttyS0 loglevel=1 no_timer_check maxcpus=1";

/// What loads a guest's kernel from its disk.
#[derive(Clone, Copy, Debug)]
pub enum Firmware {
    /// QEMU's BIOS.
    SeaBios,
    /// Its UEFI firmware.
    Ovmf,
}

/// A Linux guest that takes shell commands on a serial port.
///
/// It may run in one QEMU process after another, as it migrates or is booted again. They all append
/// to one transcript of its console.
#[derive(Debug)]
pub struct Machine<'a> {
    sandbox: &'a Sandbox,
    name: String,
    tools: PathBuf,
    /// QEMU's arguments that say where the kernel comes from.
    loader: String,
    /// The host whose QEMU runs the guest now, and so receives its commands.
    pub host: String,
    qemu: Option<Process>,
    orders: Cell<u32>,
    boots: usize,
}

impl<'a> Machine<'a> {
    /// Prepares the guest's kernel and initial file system, but does not boot it.
    pub fn new(sandbox: &'a Sandbox, name: &str, host: &str) -> Result<Self> {
        let tools = unpacked_packages()?;
        let home = sandbox.path(name);
        make_boot_files(&home, include_str!("init.sh"))?;
        let home = home.display();
        let name = name.into();
        let host = host.into();
        Ok(Self {
            sandbox,
            name,
            tools,
            loader: format!(
                "-kernel {home}/kernel -initrd {home}/initrd -append '{KERNEL_OPTIONS}'"
            ),
            host,
            qemu: None,
            orders: 0.into(),
            boots: 0,
        })
    }

    /// Has `firmware` boot the guest from now on, and returns the image that its boot disk must hold.
    pub fn use_firmware(&mut self, firmware: Firmware) -> Result<PathBuf> {
        let ovmf = unpacked_loaders()?.join("usr/share/ovmf/OVMF.fd");
        self.loader = match firmware {
            Firmware::SeaBios => String::new(),
            Firmware::Ovmf => format!("-bios {}", ovmf.display()),
        };
        make_boot_disk(&self.sandbox.path(&self.name), KERNEL_OPTIONS)
    }

    /// Returns the QEMU command line that starts the guest on `host`, without its disks.
    pub fn command_line(&self, host: &str) -> String {
        let tools = self.tools.display();
        let home = self.sandbox.path(&self.name);
        let home = home.display();
        let (loader, transcript) = (&self.loader, self.transcript_path());
        let libraries = "lib/x86_64-linux-gnu";
        format!(
            "env LD_LIBRARY_PATH={tools}/usr/{libraries}:{tools}/{libraries} \
             QEMU_MODULE_DIR={tools}/usr/{libraries}/qemu {tools}/usr/bin/qemu-system-x86_64 \
             -L {tools}/usr/share/qemu -L {tools}/usr/share/seabios -nodefaults -display none \
             -accel tcg -cpu {PROCESSOR} -smp 2 -m {MEMORY} \
             -object memory-backend-memfd,id=ram,size={MEMORY},share=on \
             -machine memory-backend=ram {loader} \
             -chardev file,id=console,append=on,path={} -serial chardev:console \
             -serial unix:{home}/{host},server=on,wait=off \
             -monitor unix:{home}/{host}.monitor,server=on,wait=off -pidfile {home}/{host}.pid",
            transcript.display()
        )
    }

    /// Boots the guest with the QEMU arguments `disks`. It first ends any QEMU that an earlier call
    /// started.
    pub fn boot(&mut self, place: &Place, disks: &str) -> Result<()> {
        self.start(place, disks)?;
        self.await_boot()
    }

    /// Like [`Machine::boot`], but does not wait for the guest.
    pub fn start(&mut self, place: &Place, disks: &str) -> Result<()> {
        self.qemu = None;
        let line = format!("exec {} {disks}", self.command_line(&self.host));
        let name = format!("{}-qemu", self.name);
        self.qemu = Some(
            self.sandbox
                .spawn(&name, place.command("sh").args(["-c", &line]))?,
        );
        Ok(())
    }

    /// Ends the guest's QEMU, as a power cut would.
    pub fn destroy(&mut self) {
        self.qemu = None;
    }

    /// Stops the whole of the guest's QEMU while `meanwhile` runs.
    pub fn freeze(&mut self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let qemu = self.qemu.as_mut().context("it was not started")?;
        qemu.pause()?;
        meanwhile()?;
        qemu.resume()
    }

    /// Waits until the guest's QEMU has ended by itself.
    pub fn await_exit(&mut self) -> Result<()> {
        let qemu = self.qemu.as_mut().context("it was not started")?;
        wait_for("QEMU to end", TIMEOUT, || {
            qemu.exit_status()?.context("it has not")
        })?;
        Ok(())
    }

    /// Sends QEMU's monitor a command, and returns what it prints.
    pub fn monitor(&self, command: &str) -> Result<String> {
        let path = (self.sandbox.path(&self.name)).join(format!("{}.monitor", self.host));
        let mut monitor = wait_for("the monitor", TIMEOUT, || Ok(UnixStream::connect(&path)?))?;
        monitor.set_read_timeout(Some(TIMEOUT))?;
        writeln!(monitor, "{command}")?;
        let (mut printed, mut buffer) = (String::new(), [0; 4096]);
        while printed.matches("(qemu) ").count() < 2 {
            let length = monitor.read(&mut buffer)?;
            ensure!(length > 0, "QEMU has ended: {printed}");
            printed += &String::from_utf8_lossy(&buffer[..length]);
        }
        Ok(printed)
    }

    /// Resets the machine, inside the same QEMU.
    pub fn reboot(&mut self) -> Result<()> {
        let _call = self.send("reboot -f")?;
        self.await_boot()
    }

    /// Waits until the guest has booted one more time.
    pub fn await_boot(&mut self) -> Result<()> {
        self.boots += 1;
        wait_for("the guest to boot", TIMEOUT, || {
            ensure!(
                self.transcript()?.matches("booted\n").count() == self.boots,
                "it has not"
            );
            Ok(())
        })
    }

    /// Runs a shell command in the guest. Returns whether it succeeded, and all that the console
    /// showed meanwhile.
    pub fn attempt(&self, command: &str) -> Result<(bool, String)> {
        let before = self.transcript()?.len();
        let _call = self.send(command)?;
        wait_for(&format!("the guest to finish `{command}`"), TIMEOUT, || {
            let transcript = self.transcript()?;
            let end = format!("done {} ", self.orders.get());
            let (output, status) = transcript[before..]
                .split_once(&end)
                .context("it has not")?;
            Ok((status.starts_with("0\n"), output.to_owned()))
        })
    }

    /// Runs a shell command in the guest, which must succeed, and returns what the console showed.
    pub fn run(&self, command: &str) -> Result<String> {
        let (has_succeeded, output) = self.attempt(command)?;
        ensure!(has_succeeded, "`{command}` failed in the guest: {output}");
        Ok(output)
    }

    /// The files that the guest has been told are durable. Fails if it has had any error.
    pub fn synced(&self) -> Result<Files> {
        let transcript = self.transcript()?;
        ensure!(
            !transcript.contains("failed "),
            "the guest could not write or read back a file"
        );
        Ok(transcript
            .lines()
            .filter_map(|line| line.strip_prefix("synced "))
            .collect())
    }

    /// Waits until every writer has synced a few more files.
    pub fn wait_for_more(&self) -> Result<()> {
        let before = self.synced()?;
        wait_for("the guest to write", TIMEOUT, || match self.synced() {
            Ok(now) if !now.is_well_past(&before) => Err(anyhow::anyhow!("it has not")),
            ended => Ok(ended.map(drop)),
        })?
    }

    /// Fails unless the guest reads back every file that it has synced.
    pub fn verify(&self) -> Result<()> {
        self.synced()?.expect_in(&self.run("list_files")?)
    }

    /// The connection has to last until QEMU has passed the order on.
    fn send(&self, command: &str) -> Result<UnixStream> {
        self.orders.set(self.orders.get() + 1);
        let mut port = UnixStream::connect(self.sandbox.path(&self.name).join(&self.host))?;
        writeln!(port, "{} {command}", self.orders.get())?;
        Ok(port)
    }

    fn transcript_path(&self) -> PathBuf {
        self.sandbox.log_path(&self.name)
    }

    /// Reads the complete lines that the console has shown.
    fn transcript(&self) -> Result<String> {
        let mut bytes = fs::read(self.transcript_path())?;
        bytes.truncate(
            bytes
                .iter()
                .rposition(|byte| *byte == b'\n')
                .map_or(0, |end| end + 1),
        );
        Ok(String::from_utf8_lossy(&bytes).replace('\r', ""))
    }
}
