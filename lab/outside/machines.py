"""Real VMs under libvirt, on the three hosts of `lab/hypervisors/examples/site.rs`, which SITE_BINARY names. It is run like a trial.

Each guest prints the number of every file that it has synced, and goes on at a boot from the highest that it finds. So a number is printed
twice if a synced file is lost, or if two guests write. The hosts are only reset and never lose their caches, because the site lends no power supply."""
import glob, os, re, shlex, signal, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), 'trials'))
from common import *

HOSTS, PATIENCE = ['ash', 'birch', 'cedar'], 90
site = sp.Popen([os.environ['SITE_BINARY']], stdout=sp.PIPE, text=True)
signal.signal(signal.SIGTERM, lambda *_: (site.kill(), os._exit(2)))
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
def other(*hosts): return draw.choice([host for host in HOSTS if host not in hosts])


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
    def is_settled(self):
        hosts, shown = self.hosts(''), must(f'vm show {self.name}')
        disks = [must(f'disk show {disk}') for disk in shown['disks']]
        return (len(hosts) == 1 and self.hosts('--all') == hosts and shown['host'] == hosts[0]
                and all(disk['owner'] == hosts[0] and not disk['moving'] for disk in disks))
    def judge_files(self, promises, was_fenced=False):
        repeated = [version for version, count in collections.Counter(self.synced()).items() if count > 1]
        complaints = re.findall(r'^.*(?:FAILED|I/O error|EXT4-fs error|Kernel panic).*$', self.console(), re.M)
        if was_fenced: self.excused = len(complaints)
        judge(promises, not repeated and len(complaints) == self.excused, lambda: f'{self.name} synced {repeated[:4]} twice, and says {complaints[self.excused:][:3]}')
    def boot_anew(self, promises):
        host, boots = self.home(), self.boots()
        shell(host, f'virsh destroy {self.name}')
        is_back = eventually(lambda: attempt(host, f'virsh start {self.name}')) and eventually(lambda: self.boots() > boots, PATIENCE) and self.writes()
        judge(promises, is_back, f'{self.name} does not boot again on {host}'); self.judge_files(promises)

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

def remove(vm):
    for host in HOSTS: shell(host, f'virsh destroy {vm.name} || true; virsh undefine {vm.name} || true; rm -f /srv/images/{vm.name}-*')
    for target in 'ab': command(f'disk delete {vm.name}-vd{target} --force', is_quiet=True)


def migration(_):
    for _ in range(3):
        source, boots, has_autostart = WEB.home(), WEB.boots(), draw.random() < 0.7
        shell(source, f'virsh autostart web {"--disable" * (not has_autostart)}; virsh desc web --config --title mark{draw.randrange(10**6)}')
        target, before = other(source), WEB.definition(source)
        time.sleep(5)  # `new_mark` has the move that follows at once.
        order = threading.Thread(target=command, args=[f'vm move web --to {target} --wait']); order.start()
        eventually(lambda: not order.is_alive() or WEB.hosts('', [target]), 20); time.sleep(draw.random() * draw.choice([0.3, 2]))
        for _ in range(draw.choice([1, 1, 2])):
            victim, fault = draw.choice([source, target]), draw.choice(['tidewater-agent', 'tidewater-libvirt', 'tidewater-controller', 'libvirtd', 'cut'])
            if fault == 'cut': plug(victim, False); time.sleep(draw.uniform(2, 12)); plug(victim, True)
            else: kill(victim, fault)
        order.join(); calm()
        is_settled = eventually(WEB.is_settled, PATIENCE)
        judge(89, is_settled and WEB.boots() == boots, lambda: f'after a move to {target} web is on {WEB.hosts("")}, has booted {WEB.boots() - boots} times: {must("vm show web")}')
        host = WEB.home()
        judge(125, WEB.writes(), lambda: f'web does not write on {host}, and is {shell(host, "virsh domstate web")}')
        judge(125, WEB.definition(host) == before, lambda: f'the definition has changed to {WEB.definition(host)}')
        judge(125, eventually(lambda: bool(WEB.hosts('--autostart', [host])) == has_autostart), f'autostart is no longer {has_autostart} on {host}')
        WEB.judge_files(89)
    WEB.boot_anew(89)

def early_kill(_, is_killed=True):
    "The source's libvirtd is killed as the destination's QEMU starts."
    source = WEB.home(); target = other(source); time.sleep(2)
    members = [int(pid) for path in glob.glob(f'{CGROUPS[source]}/boot*/payload/system.slice/libvirtd.service/cgroup.procs') for pid in open(path).read().split()]
    daemon = next(pid for pid in members if open(f'/proc/{pid}/comm').read() == 'libvirtd\n')
    log = f'/proc/{init_of(target)}/root/var/log/libvirt/qemu/web.log'
    def starts(): return open(log).read().count('-incoming defer') if os.path.exists(log) else 0
    before = starts(); order = threading.Thread(target=command, args=[f'vm move web --to {target} --wait', False, 40]); order.start()
    while starts() == before and order.is_alive(): time.sleep(0.003)
    if is_killed: os.kill(daemon, signal.SIGKILL); say('libvirtd is killed on', source)
    order.join(); calm()
    if not judge(89, eventually(WEB.is_settled, 10), lambda: f'web is on {WEB.hosts("")}: {must("vm show web")}'):
        print(f'DEFECT: the move does not end, and on {target} web is', shell(target, 'virsh domstate web --reason'))
        attempt(target, 'virsh destroy web'); await_('the move to end', WEB.is_settled)

def no_early_kill(name):
    "The control of `early_kill`."
    early_kill(name, False)

def new_mark(_, seconds=0):
    "A script changes the mark for autostart, and then moves the VM. Nothing fails."
    for has_autostart in True, False:
        source = WEB.home(); target = other(source)
        shell(source, f'virsh autostart web {"--disable" * has_autostart}'); time.sleep(5)
        shell(source, f'virsh autostart web {"--disable" * (not has_autostart)}'); time.sleep(seconds)
        must(f'vm move web --to {target} --wait')
        judge(125, eventually(lambda: bool(WEB.hosts('--autostart', [target])) == has_autostart, 15), f'autostart is no longer {has_autostart} on {target}')

def old_mark(name):
    "The control of `new_mark`."
    new_mark(name, 5)

def lost_reply(_):
    "A plain `virsh migrate` loses its last reply, so libvirt runs the guest on both hosts. It needs a site of its own, since that may repeat a file's number."
    source = WEB.home(); target = other(source); time.sleep(5)
    def state(host): return shell(host, 'virsh domstate web || true')
    shell(source, f'systemd-run virsh migrate --live --p2p --persistent --undefinesource --bandwidth 2 web qemu+ssh://{target}/system')
    await_('the migration', lambda: 'Memory processed' in shell(source, 'virsh domjobinfo web'))
    shell(target, 'systemctl kill --kill-whom=main --signal=STOP libvirtd'); shell(source, 'virsh migrate-setspeed web 10000')
    await_('the last step', lambda: state(source) == 'paused'); time.sleep(1)
    ssh = shell(source, 'pgrep --parent $(systemctl show --value -p MainPID libvirtd) -x ssh'); shell(source, f'kill -STOP {ssh}')
    shell(target, 'systemctl kill --kill-whom=main --signal=CONT libvirtd'); has_run = eventually(lambda: state(target) == 'running', 15)
    shell(source, f'kill -KILL {ssh}'); await_('the source to go on', lambda: state(source) != 'paused')
    judge_if(has_run, 220, eventually(lambda: len(WEB.hosts()) == 1, 10), 'the guest runs on both hosts')
    judge(89, eventually(WEB.is_settled, PATIENCE) and WEB.writes(), lambda: f'web is on {WEB.hosts("")}: {must("vm show web")}')

def second_start(_):
    host, boots = WEB.home(), WEB.boots()
    second = other(host)
    open(f'{SHARED}/second.xml', 'w').write(WEB.definition(host))
    def is_refused(state):
        shell(second, f'virsh define {SHARED}/second.xml')
        has_started = attempt(second, 'virsh start web')
        judge((89, 122), not has_started, f'web starts on {second} while it is {state} on {host}')
        shell(second, 'virsh destroy web || true; virsh undefine web || true')
    is_refused('running')
    shell(host, 'virsh suspend web'); is_refused('paused'); shell(host, 'virsh resume web')
    shell(host, 'virsh managedsave web'); is_refused('saved')
    await_('the restore', lambda: WEB.hosts() or attempt(host, 'virsh start web'))
    shell(host, 'systemctl stop tidewater-libvirt'); is_refused('running without its service'); calm()
    plug(host, False); is_refused('just cut off'); time.sleep(10); is_refused('cut off'); plug(host, True); calm()
    judge(122, WEB.writes() and WEB.boots() == boots, 'the refused starts have disturbed web'); WEB.judge_files((89, 122))

def saved_memory(_):
    host, boots, file = WEB.home(), WEB.boots(), '/var/lib/libvirt/qemu/save/trial'
    def upset(): kill(host, draw.choice(['tidewater-agent', 'tidewater-libvirt', 'tidewater-controller', 'libvirtd'])); calm()
    def is_refused(why):
        judge(132, not attempt(host, f'virsh restore {file}'), f'memory is restored {why}'); shell(host, 'virsh destroy web || true')
    def start(): await_('the start', lambda: WEB.hosts() or attempt(host, 'virsh start web')); await_('the guest', WEB.writes)
    shell(host, f'virsh save web {file}; head -c 1M {file} >{file}.cut')
    assert not attempt(host, f'virsh restore {file}.cut'); upset()
    is_back = eventually(lambda: attempt(host, f'virsh restore {file}')) and WEB.writes()
    judge(133, is_back and WEB.boots() == boots, 'sound memory is not restored after a restore that failed')
    shell(host, 'virsh destroy web'); upset(); is_refused('twice')
    start(); shell(host, f'virsh save web {file}'); start()
    shell(host, 'virsh destroy web'); upset(); is_refused('over a later boot')
    start(); shell(host, f'rm {file} {file}.cut'); WEB.judge_files(132)

def failover(_):
    host, boots = WEB.home(), WEB.boots()
    shell(host, 'virsh autostart web'); must(f'standby add web --to {other(host)} --sync')
    await_('the standby', lambda: must('disk show web')['standby']['can_promote'] and must('vm show web')['machine']['has_definition'])
    is_reset = draw.random() < 0.5
    plug(host, False)
    if is_reset: reset(host)
    await_('the failover', lambda: command(f'failover --host {host} --wait').code == 0)
    await_('the new guest', lambda: WEB.boots() > boots and WEB.writes())
    if is_reset: judge(123, not attempt(host, 'virsh start web'), f'{host} starts the old domain while it is cut off')
    plug(host, True)
    judge(123, not attempt(host, 'virsh start web'), f'{host} starts the old domain')
    calm()
    judge(123, eventually(lambda: not WEB.hosts('--all', [host]), PATIENCE), f'{host} keeps the old domain')
    judge((89, 123), WEB.writes() and WEB.boots() == boots + 1, lambda: f'web has booted {WEB.boots() - boots} times')
    WEB.judge_files((89, 123), was_fenced=not is_reset); WEB.boot_anew(89)
    must('standby remove web')

def stranger(name):
    host = WEB.home()
    vm, _ = domain(name, host, ['qcow2']); before = vm.definition(host)
    command(f'evacuate --host {host}')
    await_('web to leave', lambda: WEB.home() != host and WEB.is_settled())
    judge(124, command(f'host wait {host} --safe', seconds=8).code != 0, f'{host} is called safe while {name} runs')
    judge(124, vm.hosts('--all') == [host] and vm.definition(host) == before and vm.writes() and vm.boots() == 1, f'{name} was not left alone')
    remove(vm)
    judge(30, command(f'host wait {host} --safe', seconds=60).code == 0, f'{host} is never safe')
    must(f'host uncordon {host}'); WEB.judge_files(89)

def adoption(name):
    host = draw.choice(HOSTS)
    vm, paths = domain(name, host, ['qcow2', 'raw'])
    def switched(): return vm.definition(host).count("type='vhostuser'")
    for fault in draw.sample(['tidewater-libvirt', 'tidewater-agent', 'libvirtd', 'guest'], 3) + ['guest']:
        count = switched()
        command(f'vm adopt {name} --host {host}')
        if draw.random() < 0.6: eventually(lambda: switched() > count or count == 2 or shell(host, f'virsh domstate {name}') == 'paused', 10)
        else: time.sleep(draw.random() * 2)
        if fault != 'guest': kill(host, fault)
        await_('libvirt', lambda: vm.hosts('', [host]))
        vm.boot_anew(90); calm()
    eventually(lambda: switched() == 2 or command(f'vm adopt {name} --host {host} --wait').code == 0, PATIENCE)
    judge(90, switched() == 2, lambda: f'the adoption does not end: {command(f"vm show {name}").value}')
    vm.boot_anew(90)
    judge(126, attempt(host, 'ls ' + ' '.join(paths)), 'an original is gone')
    # The domain is put back on its originals, which are out of date.
    def digest(): return [shell(host, f'sha256sum <{copy["path"]}') for target in 'ab' for copy in must(f'disk show {name}-vd{target}')['copies']]
    shell(host, f'virsh destroy {name}'); time.sleep(2); before = digest()
    shell(host, f'uuid=$(virsh domuuid {name}); sed "s|</name>|</name><uuid>$uuid</uuid>|" {SHARED}/{name}.xml >/tmp/old.xml; virsh define /tmp/old.xml; virsh start {name}')
    answer = command(f'vm adopt {name} --host {host} --wait')
    judge(126, answer.code == 1 and digest() == before, f'a second adoption exits {answer.code}, or has changed the disks')
    remove(vm)

def refused_adoption(name):
    host = draw.choice(HOSTS)
    for why, options in dict(serial=dict(extra='<serial>x</serial>'), transient=dict(verb='create'), shareable=dict(extra='<shareable/>'), taken={}).items():
        vm, _ = domain(name + why, host, ['raw'], **options)
        if why == 'taken': must(f'disk create {vm.name}-vda --size 64M --host {host}')
        def state(): return shell(host, f'virsh dumpxml {vm.name}'), vm.definition(host), sorted(disk['name'] for disk in must('disk list'))
        time.sleep(2); before = state()
        answer = command(f'vm adopt {vm.name} --host {host} --wait')
        judge(126, answer.code == 1 and state() == before and vm.writes(), f'the adoption of a {why} domain exits {answer.code}, or has changed something')
        remove(vm)

def clean():
    if kept := os.environ.get('KEEP_LOGS'): sp.run(['cp', '-rT', LOGS, kept])
    site.kill(); site.wait()

play([early_kill, no_early_kill, migration, new_mark, old_mark, lost_reply, second_start, saved_memory, failover, stranger, adoption, refused_adoption], clean)
