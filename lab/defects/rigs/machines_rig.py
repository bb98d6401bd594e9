"""What the stories about real VMs share: the three hosts of `lab/hypervisors/examples/site.rs`, which SITE_BINARY names, with the VM `web` on ash.
SITE_INTRODUCTION may instead name a file with the output of a site that is running already."""
import atexit, collections, contextlib, glob, json, os, re, shlex, signal, subprocess as sp, sys, time, traceback
IS_CONTROL, HOSTS, PATIENCE, START = 'control' in sys.argv, ['ash', 'birch', 'cedar'], 90, time.monotonic()
Answer = collections.namedtuple('Answer', 'code value errors')
def say(*words): print(f'{time.monotonic() - START:6.1f}', *words, flush=True)
def eventually(condition, seconds=30):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(RuntimeError):
            if value := condition(): return value
        time.sleep(0.2)
def verdict(is_defective, defect, otherwise):
    print('DEFECT: ' + defect if is_defective else 'ok: ' + otherwise); sys.exit(int(bool(is_defective)))
sys.excepthook = lambda *error: (traceback.print_exception(*error), print('SETUP FAILED', flush=True), atexit._run_exitfuncs(), os._exit(2))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
if 'SITE_INTRODUCTION' in os.environ: INTRODUCTION = open(os.environ['SITE_INTRODUCTION']).readlines()
else:
    site = sp.Popen([os.environ.get('SITE_BINARY', 'target/debug/examples/site')], stdout=sp.PIPE, text=True); atexit.register(lambda: (site.kill(), site.wait()))
    INTRODUCTION = [site.stdout.readline() for _ in range(5)]
OPERATOR = shlex.split(INTRODUCTION[3].split(': ', 1)[1])
LOGS = os.path.dirname(INTRODUCTION[4].split('"')[1])
SHARED = os.path.dirname(os.path.dirname(OPERATOR[-1]))
FIRST_INITS = {host: re.search(r'--target=(\d+)', line)[1] for host, line in zip(HOSTS, INTRODUCTION)}
NETWORKS = {host: f'/proc/{os.getpid()}/fd/{os.open(f"/proc/{pid}/ns/net", os.O_RDONLY)}' for host, pid in FIRST_INITS.items()}

def cgroup_of(pid):
    path = re.search(r':(/.*)/boot\d+/payload', open(f'/proc/{pid}/cgroup').read())[1]
    return next(mount + path for mount in ('/sys/fs/cgroup', '/sys/fs/cgroup/unified', '/sys/fs/cgroup/systemd') if os.path.isdir(mount + path))
CGROUPS = {host: cgroup_of(pid) for host, pid in FIRST_INITS.items()}

def init_of(host):
    for members in glob.glob(f'{CGROUPS[host]}/boot*/payload/init.scope/cgroup.procs'):
        for pid in open(members).read().split():
            with contextlib.suppress(OSError):
                if re.search(r'^NSpid:.*\t1$', open(f'/proc/{pid}/status').read(), re.M): return pid
    raise RuntimeError(f'{host} is not running')

def enter(host, script):
    return ['nsenter', f'--target={init_of(host)}', *'--mount --uts --ipc --net --pid --root --wd env -i HOME=/root PATH=/usr/sbin:/usr/bin timeout 120 sh -ec'.split(), script]
def attempt(host, script):
    done = sp.run(enter(host, script), capture_output=True, text=True)
    say(f'{host}: `{script[:100]}` exits {done.returncode}', done.stderr.strip()[-300:])
    return done.returncode == 0
def shell(host, script):
    done = sp.run(enter(host, script), capture_output=True, text=True)
    if done.returncode: raise RuntimeError(f'{host}: {script}: {done.stderr}')
    return done.stdout.strip()
def command(line, is_quiet=False, seconds=200):
    at = OPERATOR.index('host')
    done = sp.run([*OPERATOR[:at - 2], str(seconds), OPERATOR[at - 1], *line.split(), '--json', *OPERATOR[at + 2:]], capture_output=True, text=True)
    if not is_quiet: say(f'`{line}` exits {done.returncode}', done.stderr.strip()[-300:] * bool(done.returncode))
    try: return Answer(done.returncode, json.loads(done.stdout), done.stderr)
    except ValueError: return Answer(done.returncode, None, done.stderr)
def must(line):
    answer = command(line, is_quiet=True)
    if answer.code: raise RuntimeError(f'{line}: {answer.errors}')
    return answer.value
def await_(what, condition):
    if not (value := eventually(condition, PATIENCE)): raise RuntimeError(f'waited in vain for {what}')
    return value

def plug(host, is_connected):
    rules = 'delete table inet trial' if is_connected else '''table inet trial {
        chain in { type filter hook input priority 0; iifname != lo drop; }
        chain out { type filter hook output priority 0; oifname != lo drop; }\n}'''
    say(host, 'is plugged in' if is_connected else 'is cut off')
    sp.run(['nsenter', f'--net={NETWORKS[host]}', 'nft', '-f', '-'], input=rules, text=True, check=True)
def reset(host):
    before = init_of(host)
    say(host, 'is reset'); sp.run(enter(host, 'systemctl reboot -ff'), capture_output=True)
    await_(f'{host} to boot', lambda: init_of(host) != before and shell(host, 'systemctl is-active dbus'))
def calm():
    for host in HOSTS: await_(f'the services of {host}', lambda: shell(host, 'systemctl reset-failed; systemctl start etcd tidewater-controller tidewater-agent tidewater-libvirt libvirtd; echo up'))
    await_('the hosts', lambda: all(host['up'] for host in must('host list')))
def kill(host, unit): attempt(host, f'systemctl kill --kill-whom=main --signal=KILL {unit}')

class Vm:
    def __init__(self, name): self.name, self.excused = name, 0
    def console(self): return open(f'{LOGS}/vm-{self.name}.log', errors='replace').read()
    def synced(self): return re.findall(r'^synced (vd.) (\d+)\n', self.console(), re.M)
    def boots(self): return self.console().count('booted\n')
    def hosts(self, flags='--state-running', among=HOSTS): return [host for host in among if self.name in shell(host, f'virsh list --name {flags}').split()]
    def home(self): return await_(f'{self.name} to run on one host', lambda: len(hosts := self.hosts('')) == 1 and hosts[0])
    def definition(self, host): return shell(host, f'virsh dumpxml --inactive {self.name}')
    def writes(self):
        count = len(self.synced())
        return eventually(lambda: len(self.synced()) > count + 6, PATIENCE)
WEB = Vm('web')
TEMPLATE = open(f'{SHARED}/web.xml').read()

def domain(name, host, formats, extra='', verb='define'):
    "Starts a VM on images of its own, and returns it with their paths."
    paths, disks = [f'/srv/images/{name}-{index}.{kind}' for index, kind in enumerate(formats)], ''
    for path, kind, target in zip(paths, formats, 'ab'):
        shell(host, f'mkfs.ext4 -q -b 4096 {path}.new 64M; qemu-img convert -f raw -O {kind} {path}.new {path}; rm {path}.new')
        disks += f"<disk type='file' device='disk'><driver name='qemu' type='{kind}'/><source file='{path}'/><target dev='vd{target}' bus='virtio'/>{extra}</disk>"
    text = re.sub(r'<memoryBacking>.*</memoryBacking>', '', re.sub(r'<disk .*</disk>', disks, TEMPLATE, flags=re.S))
    open(f'{SHARED}/{name}.xml', 'w').write(text.replace('>web<', f'>{name}<').replace('vm-web', f'vm-{name}'))
    open(f'{LOGS}/vm-{name}.log', 'w').close()
    shell(host, f'virsh {verb} {SHARED}/{name}.xml' + f'; virsh start {name}' * (verb == 'define'))
    vm = Vm(name); await_(f'{name} to write', vm.writes)
    return vm, paths

def put(name, text): open(f'{SHARED}/{name}', 'w').write(text); return f'{SHARED}/{name}'
def nbd_uri(disk, host, flag=''):
    return f'nbd+unix:///{must(f"disk attach {disk} --host {host} {flag}")["nbd_export"]}?socket=/var/lib/tidewater/vhost/{disk}.nbd'
def nbd_disk(disk, host, target='vda'):
    "The XML of a disk that is reached through the export that `disk attach` prints."
    return f"""<disk type='network' device='disk'><driver name='qemu' type='raw'/><target dev='{target}' bus='virtio'/>
        <source protocol='nbd' name='{must(f"disk attach {disk} --host {host}")["nbd_export"]}'>
        <host transport='unix' socket='/var/lib/tidewater/vhost/{disk}.nbd'/><reconnect delay='600'/></source></disk>"""
def formatted_disk(disk, host, vm):
    must(f'disk create {disk} --size 64M --host {host} --vm {vm}')
    shell(host, f'mkfs.ext4 -q -b 4096 /tmp/{disk} 64M; qemu-img convert -n -f raw -O raw /tmp/{disk} "{nbd_uri(disk, host)}"; rm /tmp/{disk}')
def boot(name, host, disks):
    text = re.sub(r'<disk .*</disk>', disks, TEMPLATE, flags=re.S).replace('>web<', f'>{name}<').replace('vm-web', f'vm-{name}')
    open(f'{LOGS}/vm-{name}.log', 'w').close()
    shell(host, f'virsh define {put(name + ".xml", text)}; virsh start {name}')
    vm = Vm(name); await_(f'{name} to write', vm.writes)
    await_('the definition', lambda: must(f'vm show {name}')['machine']['has_definition'])
    return vm
def found(vm): return [int(it) for it in re.findall(r'^found vda (\d+)', vm.console(), re.M)]
def last_synced(vm, target='vda'): return max(int(version) for disk, version in vm.synced() if disk == target)
