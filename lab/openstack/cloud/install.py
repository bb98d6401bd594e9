"""Configures and starts the services of one container. The argument is the directory that all of them share.

Every service runs as root with a known password, and libvirt listens on plain TCP, which suits only a closed network.
"""

import configparser
import os
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

Sections = dict[str, dict[str, object]]

HOST = socket.gethostname()
VENV = Path("/opt/openstack")
PATH = f"{VENV}/bin:/usr/sbin:/usr/bin"
CONTROLLERS = "control:7400,control:7410"
KEYSTONE = "http://control:5000/v3"
LOGIN: dict[str, object] = {
    "auth_type": "password",
    "auth_url": KEYSTONE,
    "username": "service",
    "password": "lab",
    "project_name": "service",
    "user_domain_name": "Default",
    "project_domain_name": "Default",
}
NOVA: Sections = {"placement": LOGIN, "neutron": LOGIN, "cinder": LOGIN}


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, env={"PATH": PATH, "PYTHONWARNINGS": "ignore"})


def append(path: str, *lines: str) -> None:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    with open(path, "a") as file:
        file.writelines(f"{line}\n" for line in lines)


def start(name: str, command: str) -> None:
    """Runs a service now and at every boot. It stays down if it is killed."""
    append(
        f"/etc/systemd/system/{name}.service",
        "[Service]",
        f"Environment=PATH={PATH} PYTHONWARNINGS=ignore MALLOC_ARENA_MAX=2 NO_COLOR=1",
        f"ExecStart={command}",
        f"StandardOutput=append:/var/log/sandbox/{HOST}-{name}.log",
        "TimeoutStopSec=5",
        "[Install]",
        "WantedBy=multi-user.target",
    )
    shell(f"systemctl enable --quiet --now {name}")


def start_api(name: str, port: int, module: str, options: str = "") -> None:
    start(
        name,
        f"/usr/bin/uwsgi-core --plugin python3 --virtualenv {VENV} --module {module}:application --need-app"
        f" --http-socket :{port} --master --lazy-apps --die-on-term --threads 8 --buffer-size 65535"
        f' --add-header "Connection: close" {options}',
    )


def database(name: str) -> dict[str, object]:
    return {"connection": f"mysql+pymysql://lab:lab@127.0.0.1/{name}"}


def configure(project: str, own: Sections, file: str | None = None) -> None:
    """Writes a project's configuration, which is `own` on top of what all of them need."""
    directory, state = Path("/etc", project), Path("/srv", project)
    directory.mkdir()
    state.mkdir()
    for pattern in "*paste.ini", "rootwrap*", "*.json":
        for default in (VENV / "etc" / project).glob(pattern):
            shell(f"cp -r {default} {directory}")
    if (directory / "rootwrap.conf").exists():
        shell(f"sed -i 's|^exec_dirs=|&{VENV}/bin,|' {directory}/rootwrap.conf")
    common: Sections = {
        "DEFAULT": {
            "transport_url": "rabbit://lab:lab@control/",
            "state_path": state,
            # On a busy machine, a service that is only starved must not count as down.
            "service_down_time": 180,
            "my_ip": socket.gethostbyname(HOST),
        },
        "oslo_concurrency": {"lock_path": state},
        "keystone_authtoken": LOGIN
        | {"interface": "public", "memcached_servers": "127.0.0.1:11211", "service_token_roles_required": True},
        "service_user": LOGIN | {"send_service_user_token": True},
        "database": database(project) if HOST == "control" else {},
    }
    parser = configparser.ConfigParser(interpolation=None)
    parser.read_dict(common)
    parser.read_dict(own)
    with (directory / f"{file or project}.conf").open("w") as out:
        parser.write(out)


def prepare(shared: str) -> None:
    environment = Path("/shared", "control" if HOST == "control" else "compute")
    Path("/shared").symlink_to(shared)
    VENV.symlink_to(environment)
    # The environment's programs name their interpreter by the path at which it was built.
    built_at = Path((VENV / "bin/activate").read_text().split("\nVIRTUAL_ENV='")[1].split("'")[0])
    built_at.parent.mkdir(parents=True, exist_ok=True)
    built_at.symlink_to(environment)
    Path("/usr/bin/tidewater").symlink_to("/shared/tidewater")
    shutil.copy("/shared/hosts", "/etc/hosts")
    shell("sed -i 's/^hosts:.*/hosts: files/' /etc/nsswitch.conf; : >/etc/resolv.conf")
    # Nova and Cinder start their privileged helpers through sudo.
    append("/etc/sudoers.d/openstack", f"Defaults secure_path={PATH}")
    # A cold migration logs in to the other host.
    append("/root/.ssh/config", "StrictHostKeyChecking accept-new", "IdentityFile /shared/ssh-key", "LogLevel ERROR")
    shutil.copy("/shared/ssh-key.pub", "/root/.ssh/authorized_keys")


def start_stores() -> None:
    append(
        "/etc/mysql/mariadb.conf.d/99-lab.cnf",
        "[mysqld]",
        "innodb_flush_log_at_trx_commit=0",
        "innodb_file_per_table=0",
        "max_connections=500",
        "skip_name_resolve",
    )
    append("/etc/rabbitmq/rabbitmq.conf", "default_user=lab", "default_pass=lab")
    # Erlang's schedulers would otherwise spin while they are idle.
    append(
        "/etc/rabbitmq/rabbitmq-env.conf", 'SERVER_ADDITIONAL_ERL_ARGS="+S 2 +sbwt none +sbwtdcpu none +sbwtdio none"'
    )
    shell("""
        systemctl start --no-block rabbitmq-server memcached
        systemctl start mariadb
        for name in keystone glance placement neutron nova nova_api nova_cell0 cinder; do
          mysql -e "create database $name character set utf8"
        done
        mysql -e "grant all on *.* to lab@'127.0.0.1' identified by 'lab'"
    """)


def start_controllers() -> None:
    address, tls = socket.gethostbyname(HOST), "/shared/tls/controller-control"
    start(
        "registry",
        f"/usr/bin/etcd --data-dir /srv/etcd --client-cert-auth --trusted-ca-file {tls}/ca-cert.pem"
        " --client-cert-allowed-hostname controllers.tidewater.internal"
        f" --cert-file {tls}/client-cert.pem --key-file {tls}/client-key.pem"
        f" --listen-client-urls https://{address}:2379 --advertise-client-urls https://{address}:2379",
    )
    for number, port in enumerate((7400, 7410), 1):
        start(
            f"tidewater-controller-{number}",
            f"/usr/bin/tidewater controller --tls {tls} --store etcd://{address}:2379 --listen {address}:{port}"
            " --avoid-slow-after never",
        )


def configure_control() -> None:
    cache: dict[str, object] = {"enabled": True, "backend": "dogpile.cache.memcached"}
    configure("keystone", {"identity": {"password_hash_rounds": 4}, "token": {"expiration": 86400}, "cache": cache})
    configure("placement", {"placement_database": database("placement")})
    glance: Sections = {
        "DEFAULT": {"enabled_backends": "file:file"},
        "paste_deploy": {"flavor": "keystone"},
        "glance_store": {"default_backend": "file"},
        "file": {"filesystem_store_datadir": "/srv/glance/images"},
    }
    configure("glance", glance, "glance-api")
    neutron: Sections = {
        "DEFAULT": {"core_plugin": "ml2", "dhcp_agent_notification": False},
        "ml2": {"type_drivers": "local", "tenant_network_types": "local"},
        "nova": LOGIN,
    }
    configure("neutron", neutron)
    nova: Sections = {
        "api_database": database("nova_api"),
        "conductor": {"workers": 1},
        "scheduler": {"workers": 1, "discover_hosts_in_cells_interval": 2},
    }
    configure("nova", NOVA | nova)
    cinder: Sections = {
        "DEFAULT": {
            "enabled_backends": "tidewater",
            "glance_api_servers": "http://control:9292",
            # The scheduler would otherwise learn only after two minutes that the agents have joined.
            "backend_stats_polling_interval": 5,
            "periodic_interval": 5,
            "periodic_fuzzy_delay": 0,
        },
        "nova": LOGIN,
        "key_manager": {"backend": "cinder.keymgr.conf_key_mgr.ConfKeyManager", "fixed_key": "00" * 32},
        "tidewater": {
            "volume_driver": "tidewater_openstack.volume.Driver",
            "tidewater_controllers": CONTROLLERS,
            "tidewater_tls": "/shared/tls/cinder-control",
        },
    }
    configure("cinder", cinder)
    access: dict[str, object] = {"controllers": CONTROLLERS, "tls": "/shared/tls/bridge-control"}
    configure("bridge", {"tidewater": access, "openstack": LOGIN})


def install_control() -> None:
    start_stores()
    start_controllers()
    configure_control()
    bootstrap = f"keystone-manage bootstrap --bootstrap-password lab --bootstrap-public-url {KEYSTONE}"
    schemas = [
        f"""keystone-manage db_sync
            keystone-manage fernet_setup --keystone-user root --keystone-group root
            {bootstrap} --bootstrap-region-id RegionOne""",
        """nova-manage api_db sync
           nova-manage cell_v2 map_cell0
           nova-manage cell_v2 create_cell
           nova-manage db sync""",
        "neutron-db-manage --config-file /etc/neutron/neutron.conf upgrade head",
        "cinder-manage db sync; placement-manage db sync; glance-manage db_sync",
    ]
    with ThreadPoolExecutor() as pool:
        list(pool.map(shell, schemas))
    start_api("keystone", 5000, "keystone.wsgi.api")
    shell("systemctl start rabbitmq-server; python /shared/lab/cloud/catalog.py")
    start_api("placement", 8778, "placement.wsgi.api")
    start_api("glance", 9292, "glance.wsgi.api", "--chunked-input-limit 100000000")
    neutron = "--set start-time=0 --env OS_NEUTRON_CONFIG_FILES=/etc/neutron/neutron.conf"
    start_api("neutron", 9696, "neutron.wsgi.api", neutron)
    start_api("nova-api", 8774, "nova.wsgi.osapi_compute")
    start_api("cinder-api", 8776, "cinder.wsgi.api")
    for name in "nova-conductor", "nova-scheduler", "cinder-scheduler", "cinder-volume":
        start(name, f"{VENV}/bin/{name}")
    start("tidewater-bridge", f"{VENV}/bin/python {VENV}/bin/tidewater-bridge --config-file /etc/bridge/bridge.conf")


def install_compute() -> None:
    append("/etc/libvirt/qemu.conf", 'security_driver = "none"', "namespaces = []", "remember_owner = 0")
    append("/etc/libvirt/libvirtd.conf", 'auth_tcp = "none"', 'host_uuid_source = "machine-id"')
    shell("""
        systemctl stop libvirtd
        systemctl enable --quiet --now libvirtd-tcp.socket
        install -d -g libvirt-qemu -m 2750 /srv/sockets
        mkdir /srv/instances
    """)
    address = socket.gethostbyname(HOST)
    start(
        "tidewater-agent",
        f"/usr/bin/tidewater agent --tls /shared/tls/host-{HOST} --name {HOST} --rack {HOST} --data /srv/tidewater"
        f" --controller {CONTROLLERS} --listen {address}:7401 --nbd {address}:10809 --vhost-dir /srv/sockets",
    )
    own: Sections = {
        "DEFAULT": {"compute_driver": "tidewater.Driver", "instances_path": "/srv/instances", "shutdown_timeout": 1},
        "tidewater": {"controllers": CONTROLLERS, "tls": f"/shared/tls/nova-{HOST}"},
        "libvirt": {"virt_type": "qemu", "cpu_mode": "none", "live_migration_scheme": "tcp"},
        # libvirt would otherwise let QEMU use processors that the test has not been given.
        "compute": {"cpu_shared_set": ",".join(map(str, os.sched_getaffinity(0)))},
        "vnc": {"enabled": False},
    }
    configure("nova", NOVA | own)
    start("nova-compute", f"{VENV}/bin/nova-compute")


if __name__ == "__main__":
    prepare(sys.argv[1])
    if HOST == "control":
        install_control()
    else:
        install_compute()
