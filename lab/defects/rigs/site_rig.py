"""Three hosts with real libvirt and QEMU, for the stories in this folder.

It runs the example `site` of lab/hypervisors, which boots the VM `web` (one disk, `web`, on vhost-user, marked for
autostart) on ash. Build that with `cargo build -p tidewater-hypervisors --example site`, or name it in SITE_BINARY.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
import traceback

SOCKETS = "/var/lib/tidewater/vhost"


class Site:
    def __init__(self, lines=None):
        self.process = None
        if lines is None:
            program = os.environ.get("SITE_BINARY", "target/debug/examples/site")
            self.process = subprocess.Popen([program], stdout=subprocess.PIPE, text=True)
            lines = [self.process.stdout.readline() for _ in range(5)]
        words = [shlex.split(line.split(": ", 1)[1]) for line in lines]
        self.shells = dict(zip(["ash", "birch", "cedar"], words))
        at = words[3].index("host")
        self.before, self.after = words[3][:at], words[3][at + 2 :]
        self.logs = os.path.dirname(words[4][0])
        self.shared = os.path.join(os.path.dirname(self.logs), "work", "shared")
        self.began = time.time()

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            # The site's janitor removes all but the logs.
            if until(lambda: not os.path.exists(os.path.dirname(self.shared)), 30):  # noqa: SIM102
                if not os.environ.get("TIDEWATER_KEEP_LOGS"):
                    shutil.rmtree(os.path.dirname(self.logs), ignore_errors=True)

    def _run(self, shown, command, check, quiet):
        done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)  # noqa: PLW1510
        done.text = (done.stdout + done.stderr).strip()
        if not quiet:
            print(f"[{time.time() - self.began:5.1f}] {shown} -> {done.returncode}")
            print("".join(f"        {line}\n" for line in done.text.splitlines() if line), end="", flush=True)
        if check and done.returncode:
            raise RuntimeError(f"{shown}: {done.text}")
        return done

    def sh(self, host, script, check=True, quiet=False, seconds=90):
        command = self.shells[host][:-1] + ["timeout", str(seconds), "bash", "-ec", script]
        return self._run(f"{host}# {script}", command, check, quiet)

    def tw(self, line, check=True, quiet=False, seconds=90):
        before = [str(seconds) if word == "300" else word for word in self.before]
        return self._run(f"tidewater {line}", before + shlex.split(line) + self.after, check, quiet)

    def json(self, line):
        return json.loads(self.tw(line + " --json", quiet=True).stdout)

    def state(self, host, vm):
        done = self.sh(host, f"virsh domstate --reason {vm}", check=False, quiet=True)
        return "absent" if done.returncode else done.text

    def link(self, host, state):
        """Takes the host's network `down`, or brings it `up`."""
        enter = ["nsenter", self.shells[host][1], "--net", "ip"]
        for link in json.loads(subprocess.check_output(enter + ["-json", "link", "show", "type", "veth"])):
            subprocess.check_call(enter + ["link", "set", link["ifname"], state])

    def crash_and_reboot(self, host):
        """Kills all that runs on the host, and boots it again."""
        old = self.shells[host][1].split("=")[1]
        network = os.readlink(f"/proc/{old}/ns/net")
        self.sh(host, "systemd-run --on-active=1ms --timer-property=AccuracySec=1ms reboot --force --no-sync", False, True)

        def new_init():
            for pid in filter(str.isdigit, os.listdir("/proc")):
                try:
                    if pid != old and os.readlink(f"/proc/{pid}/ns/net") == network:
                        with open(f"/proc/{pid}/status") as file:
                            if re.match(r"Name:\tsystemd\n.*\nNSpid:[^\n]*\t1\n", file.read(), re.DOTALL):
                                return pid
                except OSError:
                    pass

        expect(pid := until(new_init, 60), f"{host} to boot")
        self.shells[host][1] = f"--target={pid}"
        if not until(lambda: not self.sh(host, "virsh list", check=False, quiet=True).returncode, 60):
            self.sh(host, "virsh list || { systemctl list-jobs; journalctl --boot --lines=40; false; }")

    def address(self, host):
        with open(f"{self.shared}/hosts") as file:
            return re.search(rf"(\S+) {host}$", file.read(), re.MULTILINE)[1]

    def certify(self, host, disk):
        """Gives QEMU on that host the certificate for the disk, which it needs on TCP."""
        issue = f"tidewater tls issue {self.shared}/ca --role guest --name {disk} --out /etc/pki/qemu"
        self.sh(host, f"mkdir -p /etc/pki; {issue}; chown -R libvirt-qemu /etc/pki/qemu", quiet=True)
        self.sh(host, "systemctl restart libvirtd; virsh list", quiet=True)

    def restore_registry(self, path):
        """Follows docs/registry.md."""
        for host in self.shells:
            self.sh(host, "systemctl stop tidewater-controller etcd; mv /var/lib/etcd/{tidewater,lost}", quiet=True)
        for host in self.shells:
            self.sh(host, "systemctl start --no-block etcd", quiet=True)
        store = ",".join(f"{self.address(host)}:2379" for host in self.shells)
        self.sh("birch", f"sleep 5; tidewater registry restore {path} --tls /etc/tidewater/controller --store etcd://{store}")
        for host in self.shells:
            self.sh(host, "systemctl start tidewater-controller", quiet=True)

    def remove_web(self):
        self.sh("ash", "virsh destroy web; virsh undefine web", quiet=True)
        self.tw("disk delete web --force", quiet=True)

    def file_device(self, host, name, target):
        """Makes a raw image with an empty ext4, and returns its <disk> element."""
        self.sh(host, f"mkfs.ext4 -q -b 4096 /srv/images/{name}.img 64M", quiet=True)
        return (
            f"<disk type='file' device='disk'><driver name='qemu' type='raw'/><source file='/srv/images/{name}.img'/>"
            f"<target dev='{target}' bus='virtio'/></disk>"
        )

    def put(self, name, text):
        with open(f"{self.shared}/{name}", "w") as file:
            file.write(text)
        return f"{self.shared}/{name}"

    def make_disk(self, host, disk, vm=None):
        """Makes a disk with an empty ext4."""
        path = f"/srv/images/{disk}.raw"
        self.sh(host, f"mkfs.ext4 -q -b 4096 {path} 64M; chown tidewater {path}", quiet=True)
        self.tw(f"disk import {disk} --path {path} --host {host}" + (f" --vm {vm}" if vm else ""), quiet=True)

    def device(self, host, disk, target, kind="vhost", server=None):
        """Attaches the disk, and returns its <disk> element. The kind is vhost, nbd or tcp."""
        export = self.json(f"disk attach {disk} --host {host}")["nbd_export"]
        type, source = {
            "vhost": ("vhostuser", f"type='unix' path='{SOCKETS}/{disk}.sock'><reconnect enabled='yes' timeout='1'/>"),
            "nbd": (
                "network",
                (f"protocol='nbd' name='{export}'><host transport='unix' socket='{SOCKETS}/{disk}.nbd'/>"
                "<reconnect delay='600'/>"),
            ),
            "tcp": (
                "network",
                (f"protocol='nbd' name='{export}' tls='yes'><host name='{server or self.address(host)}' port='10809'/>"
                "<reconnect delay='600'/>"),
            ),
        }[kind]
        return (
            f"<disk type='{type}' device='disk'><driver name='qemu' type='raw'/><source {source}</source>"
            f"<target dev='{target}' bus='virtio'/></disk>"
        )

    def define(self, host, vm, devices):
        """Defines a domain like `web`, with these <disk> elements."""
        with open(f"{self.shared}/web.xml") as file:
            xml = file.read().replace("<name>web<", f"<name>{vm}<").replace("vm-web.log", f"vm-{vm}.log")
        open(f"{self.logs}/vm-{vm}.log", "a").close()
        xml = re.sub(r"<disk .*</disk>", lambda _: "".join(devices), xml, flags=re.DOTALL)
        self.sh(host, f"virsh define {self.put(f'{vm}-new.xml', xml)}", quiet=True)

    def boot(self, host, vm, devices):
        self.define(host, vm, devices)
        self.sh(host, f"virsh start {vm}")
        expect(self.writes(vm, seconds=90), f"{vm} to write")

    def console(self, vm):
        with open(f"{self.logs}/vm-{vm}.log", errors="replace") as file:
            return file.read()

    def boots(self, vm):
        return len(re.findall(r"^booted", self.console(vm), re.MULTILINE))

    def errors(self, vm):
        return re.findall(r"^.*(?:FAILED|I/O error|EXT4-fs error).*$", self.console(vm), re.MULTILINE)

    def writes(self, vm, target="vda", seconds=20):
        """Whether the guest syncs three more files on that disk."""
        count = lambda: self.console(vm).count(f"synced {target} ")
        first = count()
        return until(lambda: count() >= first + 3, seconds)

    def protect(self, disk, host):
        self.tw(f"standby add {disk} --to {host} --sync", quiet=True)
        is_ready = lambda: self.json(f"disk show {disk}")["standby"]["can_promote"]
        expect(until(is_ready, 60), f"a standby of {disk}")


def until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.2)
    return result


def expect(condition, what):
    if not condition:
        raise RuntimeError(f"expected {what}")


def main(story):
    """Runs story(site, is_control), which returns what is wrong, if anything is."""
    site = None
    try:
        site = Site()
        defect = story(site, "control" in sys.argv[1:])
        print(f"DEFECT: {defect}" if defect else "ok: nothing went wrong")
        status = 1 if defect else 0
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        status = 2
    finally:
        if site:
            site.close()
    sys.exit(status)
