"""Real VMs under libvirt, on the three hosts of `lab/hypervisors/examples/site.rs`, which SITE_BINARY names. It is run like a trial.

Each guest prints the number of every file that it has synced, and goes on at a boot from the highest that it finds. So a number is printed
twice if a synced file is lost, or if two guests write. The hosts are only reset and never lose their caches, because the site lends no power supply."""
import glob, os, re, signal, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), 'trials'))
from common import *
os.environ.pop('SITE_INTRODUCTION', None)
from rigs.machines_rig import CGROUPS, HOSTS, LOGS, PATIENCE, SHARED, WEB, attempt, await_, calm, command, domain, init_of, kill, must, plug, reset, shell, site

signal.signal(signal.SIGTERM, lambda *_: (site.kill(), os._exit(2)))

def other(*hosts): return draw.choice([host for host in HOSTS if host not in hosts])

def web_is_settled():
    hosts, shown = WEB.hosts(''), must('vm show web')
    disks = [must(f'disk show {disk}') for disk in shown['disks']]
    return (len(hosts) == 1 and WEB.hosts('--all') == hosts and shown['host'] == hosts[0]
            and all(disk['owner'] == hosts[0] and not disk['moving'] for disk in disks))

def judge_files(vm, promises, was_fenced=False):
    repeated = [version for version, count in collections.Counter(vm.synced()).items() if count > 1]
    complaints = re.findall(r'^.*(?:FAILED|I/O error|EXT4-fs error|Kernel panic).*$', vm.console(), re.M)
    if was_fenced: vm.excused = len(complaints)
    judge(promises, not repeated and len(complaints) == vm.excused, lambda: f'{vm.name} synced {repeated[:4]} twice, and says {complaints[vm.excused:][:3]}')

def boot_anew(vm, promises):
    host, boots = vm.home(), vm.boots()
    shell(host, f'virsh destroy {vm.name}')
    is_back = eventually(lambda: attempt(host, f'virsh start {vm.name}')) and eventually(lambda: vm.boots() > boots, PATIENCE) and vm.writes()
    judge(promises, is_back, f'{vm.name} does not boot again on {host}'); judge_files(vm, promises)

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
        is_settled = eventually(web_is_settled, PATIENCE)
        judge(89, is_settled and WEB.boots() == boots, lambda: f'after a move to {target} web is on {WEB.hosts("")}, has booted {WEB.boots() - boots} times: {must("vm show web")}')
        host = WEB.home()
        judge(125, WEB.writes(), lambda: f'web does not write on {host}, and is {shell(host, "virsh domstate web")}')
        judge(125, WEB.definition(host) == before, lambda: f'the definition has changed to {WEB.definition(host)}')
        judge(125, eventually(lambda: bool(WEB.hosts('--autostart', [host])) == has_autostart), f'autostart is no longer {has_autostart} on {host}')
        judge_files(WEB, 89)
    boot_anew(WEB, 89)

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
    if not judge(89, eventually(web_is_settled, 10), lambda: f'web is on {WEB.hosts("")}: {must("vm show web")}'):
        print(f'DEFECT: the move does not end, and on {target} web is', shell(target, 'virsh domstate web --reason'))
        attempt(target, 'virsh destroy web'); await_('the move to end', web_is_settled)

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
    judge(89, eventually(web_is_settled, PATIENCE) and WEB.writes(), lambda: f'web is on {WEB.hosts("")}: {must("vm show web")}')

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
    judge(122, WEB.writes() and WEB.boots() == boots, 'the refused starts have disturbed web'); judge_files(WEB, (89, 122))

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
    start(); shell(host, f'rm {file} {file}.cut'); judge_files(WEB, 132)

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
    judge_files(WEB, (89, 123), was_fenced=not is_reset); boot_anew(WEB, 89)
    must('standby remove web')

def stranger(name):
    host = WEB.home()
    vm, _ = domain(name, host, ['qcow2']); before = vm.definition(host)
    command(f'evacuate --host {host}')
    await_('web to leave', lambda: WEB.home() != host and web_is_settled())
    judge(124, command(f'host wait {host} --safe', seconds=8).code != 0, f'{host} is called safe while {name} runs')
    judge(124, vm.hosts('--all') == [host] and vm.definition(host) == before and vm.writes() and vm.boots() == 1, f'{name} was not left alone')
    remove(vm)
    judge(30, command(f'host wait {host} --safe', seconds=60).code == 0, f'{host} is never safe')
    must(f'host uncordon {host}'); judge_files(WEB, 89)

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
        boot_anew(vm, 90); calm()
    eventually(lambda: switched() == 2 or command(f'vm adopt {name} --host {host} --wait').code == 0, PATIENCE)
    judge(90, switched() == 2, lambda: f'the adoption does not end: {command(f"vm show {name}").value}')
    boot_anew(vm, 90)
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
