"""A cluster under TLS, with a busy tenant whose disk moves and whose agents crash. Strangers, other tenants, every role and a host that has been
taken over try what docs/security.md denies them. Each refusal has a control, in which the rightful party is let in."""
from common import *
from rigs import chain, hostile, peer, rig; import shutil, ssl, subprocess; from rigs import tlsrig
from rigs.tlsrig import BIN, CA, IP, ROOT, agents, api, issue, tw, up

command, HOSTS, IMPORTS = commander(BIN, rig.ENV), ['ash', 'birch', 'elm'], f'{ROOT}/imports'
os.mkdir(IMPORTS); tlsrig.start('--allow-import', IMPORTS, names=HOSTS); tw('host cordon elm')
OPERATOR, TENANT, VIEWER = rig.ENV['TIDEWATER_TLS'], issue('guest', 'db'), issue('viewer', 'vera')
def export(host, name, tls): return f'nbds://{IP}:{7600 + agents[host]["n"]}/{name}?tls-certificates={tls}'
def opens(uri):
    try: return bool(Nbd(uri).request('read', 0, count=1, seconds=5))
    except Failed: return False
def show(disk='db'): return tw(f'disk show {disk}')
def restart(host):
    agents[host]['p'].kill(); agents[host]['p'].wait(); tlsrig.agent(host, '--allow-import', IMPORTS); time.sleep(1)
    assert eventually(lambda: host in up() and show()['serving'])

tw(f'disk create db --size {SIZE} --host ash'); tw('standby add db --to birch --sync')
def open_tenant(): return Nbd(export('elm', 'follow/db', TENANT))
tenant = Guest('db', open_tenant(), reopen=open_tenant)

def strangers(_):
    foreign = f'{ROOT}/foreign'
    if not os.path.exists(foreign):
        for line in f'tls init {foreign}-ca', f'tls issue {foreign}-ca --role operator --name olga --out {foreign}': sp.run([BIN, *line.split()], check=True, capture_output=True)
        shutil.copy(f'{OPERATOR}/ca-cert.pem', foreign)
    assert opens(export('ash', 'follow/db', OPERATOR)) and api(OPERATOR, 'GET', '/v1/disks')[0] == 200
    for host in HOSTS:
        judge(91, not opens(rig.uri(host, 'follow/db')) and not opens(export(host, 'follow/db', foreign)), f'a stranger read a disk through {host}')
        judge(91, b'db' not in sp.run(['nbdinfo', '--list', rig.uri(host, '')], capture_output=True).stdout, f'a stranger listed the exports of {host}')
    for path in '/v1/disks', '/v1/hosts', '/v1/registry/backup', '/metrics':
        for address in f'http://{IP}:7400', f'https://{IP}:7400': judge(91, sp.run(['curl', '-fsk', '--noproxy', '*', '-m', '10', address + path], capture_output=True).returncode, f'a stranger read {address}{path}')
        judge(91, api(foreign, 'GET', path)[0] != 200, f'the operator of another authority read {path}')

def other_tenants(disk):
    theirs = issue('guest', disk); tw(f'disk create {disk} --size {SIZE} --host {show()["owner"]}')
    backup = tw(f'backup begin db --name {disk}')['disks'][0]['uri']
    assert opens(export('elm', f'follow/{disk}', theirs)) and opens(f'{backup}?tls-certificates={TENANT}')
    for host in HOSTS:
        for name in 'db', 'follow/db', f'follow/{disk}/../db', f'follow/{show()["id"]}': judge(92, not opens(export(host, name, theirs)), f'another tenant opened {name} on {host}')
    judge(92, not opens(f'{backup}?tls-certificates={theirs}'), 'another tenant opened a backup'); tw(f'backup end db --name {disk} --abandon')
    guest = Guest(disk, Nbd(export('elm', f'follow/{disk}', theirs))); guest.goes_on(); guest.end()
    tw(f'disk delete {disk} --force'); tw(f'disk create {disk} --size {SIZE} --host {show()["owner"]}')
    judge(92, not opens(export('elm', f'follow/{disk}', theirs)), "a deleted disk's certificate opens the next disk of its name")
    subprocess.run([BIN, 'tls', 'issue', CA, '--role', 'guest', '--name', disk, '--disk-id', tw(f'disk show {disk}')['id'], '--out', theirs], check=True, capture_output=True)
    judge(92, not any(eventually(lambda: read_whole(Nbd(export('elm', f'follow/{disk}', theirs))))), 'a new disk has bytes of a deleted one'); tw(f'disk delete {disk} --force')

def roles(_):
    "Every operation in the API's description is tried. A request that gets as far as having its body or its object looked at has been let in."
    certificates = dict(guest=TENANT, viewer=VIEWER, host=issue('host', 'outsider'), libvirt=issue('libvirt', 'outsider'), operator=OPERATOR)
    certificates |= {role: issue(role, 'outsider') for role in ('cinder', 'nova', 'bridge')}
    def may(role, method, path):
        if path.startswith('/v1/agents/'): return False  # These are made in the name of another host.
        if path in ('/healthz', '/v1/whoami', '/v1/registry/mark'): return True
        if path.startswith('/v1/bridge/'): return role == 'bridge'
        if path == '/v1/cinder/report' and role == 'cinder': return True
        # `db` is no volume, so OpenStack's roles get no further with a path that names it.
        if (role, method, path) in (('cinder', 'get', '/v1/hosts'), ('cinder', 'get', '/v1/hosts/{host}'), ('cinder', 'post', '/v1/disks'), ('nova', 'post', '/v1/handovers')): return True
        return role == 'operator' or role == 'viewer' and method == 'get' and path != '/v1/registry/backup' or role == 'host' and path.endswith('/location')
    for path, methods in api(OPERATOR, 'GET', '/openapi.json')[1]['paths'].items():
        filled = path.format_map(collections.defaultdict(lambda: 'none', disk='db', host='ash'))
        for method in methods:
            for role, tls in certificates.items():
                if not may(role, method, path):
                    # Cinder may use the snapshots of volumes, so its requests must name what they are about.
                    names_subject = role == 'cinder' and path in ('/v1/snapshots', '/v1/snapshots/delete', '/v1/snapshots/revert')
                    for sent in [dict(of=of, name='none') for of in (dict(disk='db'), dict(vm='none'))] if names_subject else [None if method in ('get', 'delete') else {}]:
                        status, body = api(tls, method.upper(), filled, sent, timeout=10)
                        judge(93, status in (0, 401, 403), f'{method} {filled} as {role} gave {status}: {str(body)[:100]}')
    assert api(VIEWER, 'GET', '/v1/disks')[0] == 200
    for role in 'viewer', 'host', 'libvirt', 'cinder', 'nova', 'bridge': judge(93, not opens(export('ash', 'follow/db', certificates[role])), f'a {role} opened a disk')

def maintainers(disk):
    tls = issue('maintainer', 'mia')
    assert command('host cordon elm', TIDEWATER_TLS=tls).code == 0
    for line in 'disk delete db --force', 'standby remove db', 'disk force-start db', f'disk create {disk} --from db', f'backup begin db --name {disk}', 'failover --host elm --accept-loss 1h', f'registry backup {ROOT}/{disk}':
        answer = command(line, TIDEWATER_TLS=tls); judge(242, answer.code == 1 and 'maintainer' in answer.errors, f'`{line}` as a maintainer: {answer}')
    judge(242, not opens(export('ash', 'follow/db', tls)), 'a maintainer opened a disk')
    def state(): return tw('evacuation list'), tw('rollout list'), [host['cordoned'] for host in tw('host list')]
    before = state()
    for line in 'evacuate --host ash', 'rollout start --no-reboot --all --max-out 1', 'rebalance', 'failover --host ash':
        judge(242, 'viewer' not in command(f'{line} --dry-run', TIDEWATER_TLS=VIEWER).errors, f'a viewer cannot make a dry run of `{line}`')
        judge((93, 242), command(line, TIDEWATER_TLS=VIEWER).code == 1 and state() == before, f'a viewer has changed something with `{line}`')

def backup_services(disk):
    tls = issue('backup', 'nightly')
    for line in 'disk delete db --force', 'standby remove db', 'disk resize db --size 1G', f'disk create {disk} --size 1M', 'host cordon elm', 'move start db --to elm', f'registry backup {ROOT}/{disk}':
        answer = command(line, TIDEWATER_TLS=tls); judge(264, answer.code == 1 and 'backup' in answer.errors, f'`{line}` as a backup service: {answer}')
    judge(264, not opens(export('ash', 'follow/db', tls)), 'a backup service opened a live disk')
    assert command(f'backup begin db --name {disk}', TIDEWATER_TLS=tls).code == command(f'backup end db --name {disk} --abandon', TIDEWATER_TLS=tls).code == 0

def browsers(_):
    own = f'https://{IP}:7400'
    for headers in {'Origin': 'https://example.org'}, {'Origin': 'https://example.org', 'Tidewater-Dashboard': '1'}, {'Origin': 'null'}, {'Origin': own}, {'Origin': own, 'Tidewater-Dashboard': '1'}:
        status, _ = api(OPERATOR, 'POST', '/v1/hosts/birch/cordon', headers=headers)
        judge(99, not next(host for host in tw('host list') if host['name'] == 'birch')['cordoned'], f'a browser with {headers} cordoned a host: {status}'); tw('host uncordon birch')
    assert api(OPERATOR, 'POST', '/v1/hosts/birch/uncordon')[0] == 200

def imports(disk):
    outside, inside = f'{ROOT}/{disk}.raw', f'{IMPORTS}/{disk}'
    for path in outside, f'{inside}.raw', f'{IMPORTS}-{disk}.raw': sp.run(['truncate', '-s', SIZE, path], check=True)
    os.symlink(outside, f'{inside}.link'); os.symlink(ROOT, f'{inside}.directory'); os.mkfifo(f'{inside}.fifo')
    for path in outside, f'{IMPORTS}/../{disk}.raw', f'{IMPORTS}-{disk}.raw', f'{inside}.link', f'{inside}.directory/{disk}.raw', f'{inside}.fifo', IMPORTS:
        if not judge(97, command(f'disk import {disk} --host ash --path {path}').code == 1, f'{path} was imported'): tw(f'disk delete {disk} --force')
    sp.run(f'qemu-img create -f qcow2 {inside}.qcow2 {SIZE}; qemu-img create -f qcow2 -F raw -b {outside} {inside}.backed', shell=True, check=True, capture_output=True)
    tw(f'disk import {disk} --host ash --path {inside}.raw'); writer = open(f'{inside}.raw', 'r+b')
    sp.run(f'tar -cf {inside}.tar -C {ROOT} {disk}.raw', shell=True, check=True)
    judge(141, command(f'disk import {disk}-2 --host ash --path {inside}.tar').code == 1, 'an archive was imported')
    for options in f'{inside}.raw', f'{inside}.qcow2', f'{inside}.backed --format qcow2': judge(66, command(f'disk import {disk}-2 --host ash --path {options}').code == 1, f'{options} was imported')
    def is_refused(): return command(f'disk import {disk}-2 --host ash --path {inside}.raw --move').code == 1 and os.path.exists(f'{inside}.raw')
    judge(139, is_refused(), 'a file that is open for writing was taken'); writer.close(); os.link(f'{inside}.raw', f'{inside}.other')
    judge(139, is_refused(), 'a file with another link was taken'); os.remove(f'{inside}.other')
    tw(f'disk import {disk}-2 --host ash --path {inside}.raw --move'); judge(139, not os.path.exists(f'{inside}.raw'), 'a moved file is still there')
    tw(f'disk delete {disk} --force'); tw(f'disk delete {disk}-2 --force')

def revocation(disk):
    stolen = issue('guest', disk); tw(f'disk create {disk} --size {SIZE} --host birch'); viewer = issue('viewer', disk)
    thief = Guest(disk, Nbd(export('elm', f'follow/{disk}', stolen))); assert thief.goes_on() and api(viewer, 'GET', '/v1/disks')[0] == 200
    tw(f'registry backup {ROOT}/registry.json'); time.sleep(1.1); tw(f'tls revoke --role guest --name {disk}'); tw(f'tls revoke --certificate {viewer}')
    def is_shut_out(): return not any(opens(export(host, f'follow/{disk}', stolen)) for host in HOSTS)
    judge(95, eventually(lambda: thief.error, 10), 'the connection of a revoked certificate stays open'); thief.end()
    judge(95, eventually(is_shut_out, 10) and api(viewer, 'GET', '/v1/disks')[0] != 200, 'a revoked certificate is accepted')
    restart('birch'); judge(95, is_shut_out(), 'a revoked certificate is accepted after a restart')
    controller = tlsrig.controllers['one']['p']; controller.kill(); controller.wait(); shutil.rmtree(f'{ROOT}/ctl')
    tw(f'registry restore {ROOT}/registry.json --store {ROOT}/ctl'); tlsrig.controller(); assert eventually(lambda: up() >= set(HOSTS)); time.sleep(3)
    judge(95, is_shut_out(), 'a revoked certificate is accepted after a restore')
    judge(121, eventually(lambda: opens(export('elm', f'follow/{disk}', issue('guest', disk))), 10), 'a certificate that was issued after a revocation is refused')
    assert eventually(lambda: command(f'disk delete {disk} --force').code == 0)

def tokens(name):
    if not os.path.exists(f'{CA}/tokens'):
        os.mkdir(f'{CA}/tokens'); os.chmod(ROOT, 0o755); shutil.copy(BIN, f'{ROOT}/tidewater')
        with open(f'{CA}/cluster.json', 'w') as file: json.dump(dict(service=f'{IP}:7403', controllers={}), file)
        sp.run(['chown', '-R', '65534', CA], check=True)
        rig.spawn(['setpriv', '--reuid=65534', f'{ROOT}/tidewater', 'authority', '--listen', f'{IP}:7403', '--authority', CA], 'authority'); assert eventually(lambda: 'started' in rig.log('authority'))
    def create(arguments):
        line = f'mount -t tmpfs none /var/lib && mkdir /var/lib/tidewater-authority && mount --bind {CA} /var/lib/tidewater-authority && {ROOT}/tidewater token create {arguments}'
        secret = sp.run(['unshare', '-m', 'sh', '-c', line], capture_output=True, text=True, check=True).stdout.strip().split('/')[-1]
        sp.run(['chown', '-R', '65534', CA], check=True); return secret
    def new_keys():
        line = 'openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout /dev/null -subj /CN=any'.split()
        return {role: sp.run(line, capture_output=True, text=True, check=True).stdout for role in ('host', 'libvirt', 'controller')}
    def redeem(host, secret, requests=None):
        def receive(s): return json.loads(peer.exactly(s, struct.unpack('>I', peer.exactly(s, 4))[0]))
        s = socket.create_connection((IP, 7403), 10); s = ssl.create_default_context(cadata=receive(s)).wrap_socket(s, server_hostname='authority.tidewater.internal')
        request = json.dumps(dict(host=host, secret=secret, address=s.getsockname()[0], signing_requests=requests or new_keys())).encode()
        s.sendall(struct.pack('>I', len(request)) + request); return 'Err' not in receive(s)
    brief, voided, secret = create(f'{name}-brief --valid-for 1s'), create(name), create(name)
    judge(96, not redeem(name, voided), 'a token works although a newer one was made'); judge(96, not redeem(f'{name}-other', secret), 'a token works for another name')
    assert redeem(name, secret); judge(96, not redeem(name, secret), 'a token works twice')
    secret, keys = create(f'{name}-again'), new_keys()
    os.chmod(f'{CA}/tokens', 0o555); redeem(f'{name}-again', secret, keys); os.chmod(f'{CA}/tokens', 0o755)
    judge(120, redeem(f'{name}-again', secret, keys), 'a join cannot be run again after the authority has failed to write')
    time.sleep(2); judge(96, not redeem(f'{name}-brief', brief), 'a token works after it has expired')

def hostile_input(_):
    "Noise on every port, a stranger's long chain of certificates, and a tenant that exhausts the pool for requests and hangs up in the middle of replies."
    host = show()['owner']; port = 7600 + agents[host]['n']
    def option(kind, data=b''): return struct.pack('>8sII', b'IHAVEOPT', kind, len(data)) + data
    def secured(context):
        s = socket.create_connection((IP, port), 60); peer.exactly(s, 18); s.sendall(struct.pack('>I', 3) + option(5)); peer.exactly(s, 20); return context.wrap_socket(s)
    for target in (7400, port - 100, port) * 20:
        with contextlib.suppress(OSError), socket.create_connection((IP, target), 5) as s:
            (tlsrig.context(tlsrig.hosts_tls['elm']).wrap_socket(s) if target != port and draw.random() < 0.5 else s).sendall(draw.randbytes(draw.choice((1, 40, 70_000))))
    def knock():
        with contextlib.suppress(OSError): secured(chain.long_chain()).recv(1)
    knocking, longest = threading.Thread(target=knock), 0; knocking.start()
    while knocking.is_alive():
        began = now()
        with socket.create_connection((IP, port), 60) as s: s.recv(18)
        longest = max(longest, now() - began); time.sleep(0.05)
    judge(98, longest < 5, f'one handshake of a stranger froze an agent for {longest:.1f} s')
    assert eventually(lambda: host in up()); tw(f'disk create large --size 64M --host {host}'); context = tlsrig.context(issue('guest', 'large'))
    def request(kind, length):
        s = secured(context); s.sendall(option(1, b'large')); peer.exactly(s, 10); s.sendall(struct.pack('>IHHQQI', 0x25609513, 0, kind, 1, 0, length)); return s
    with contextlib.suppress(OSError):
        hogs = [request(1, length) for length in [32 << 20] * 16 + [(4 << 20) + (256 << 10)]]; time.sleep(0.5)
        for _ in range(60):
            with request(0, 32 << 20) as s:
                peer.exactly(s, 16 + (draw.randrange(1, 20) << 18)); socket.socket.shutdown(s, socket.SHUT_WR)
                with contextlib.suppress(OSError):
                    while s.recv(1 << 20): pass
    hogs = None; time.sleep(1)
    if not judge((86, 98), agents[host]['p'].poll() is None, lambda: f'a tenant has crashed an agent: {tlsrig.panic_in(host)}'): restart(host)
    tw('disk delete large --force')

def captured_host(disk):
    "It asks the owner for a disk in which it has no part, and then claims that disk and its name in a roll call, with the proof for a disk of its own."
    name, victim = f'captured-{disk}', f'{disk}-victim'; tlsrig.agent(name); assert eventually(lambda: name in up())
    tw(f'disk create {disk} --size 64M --host {name}'); tw(f'disk create {victim} --size 64M --host ash'); identity = show(victim)['id']
    agents[name]['p'].kill(); assert eventually(lambda: name not in up()); host = hostile.Hostile(name); theirs = host.record(victim)
    def reads(tls, through):
        with contextlib.suppress(OSError): return bool(peer.read(peer.hello(tls, 'ash', theirs['id'], theirs['owner']['copy'], peer.forward(through))[0], 512))
    tw(f'disk attach {victim} --host elm'); assert eventually(lambda: reads(tlsrig.hosts_tls['elm'], 'elm'), 5); tw(f'disk detach {victim} --host elm')
    for through in name, 'ash': judge(94, not reads(host.tls, through), 'a host read a disk in which it has no part')
    for _ in range(5): grant = host.claim(host.record(disk))
    own = host.record(disk); honest = hostile.copy_report(own['id'], disk, own['owner']['copy'], grant['epoch'], proof=grant['proof'])
    def state(): return [(d['name'], d['owner']) for d in tw('disk list') if d['id'] == identity]
    for claim in dict(disk=theirs['id']), dict(disk='ffffffff' + own['id'][8:]):
        host.copies = [honest | claim | dict(name=victim), honest | dict(name=disk if claim['disk'] == theirs['id'] else victim)]
        if claim['disk'] == theirs['id']: host.say_registry_was_rolled_back()
        if not judge((15, 94), not eventually(lambda: state() != [(victim, 'ash')], 7), lambda: f'{name} has changed a disk in which it had no part to {state()}'): break
    host.pause = 1e6; tw(f'host revoke {name}'); eventually(lambda: name not in up()); command(f'host waive {name}')
    for left in tw('disk list'):
        if left['name'] != 'db': command(f'disk delete {left["name"]} --force', 20)
    command(f'host remove {name}')

def settle():
    draw.choice((lambda: None, lambda: command('standby promote db'), lambda: restart(draw.choice(HOSTS))))()
    judge(78, tenant.goes_on(), lambda: f'the tenant has {tenant.error or "no answer"}')
    for host in HOSTS: judge((86, 98), agents[host]['p'].poll() is None, f'the agent of {host} has ended')
    judge((86, 98), tlsrig.controllers['one']['p'].poll() is None, 'the controller has ended')

def keep_logs_and_clean():
    if os.environ.get('RIG_LOGS'): sp.run(f'mkdir -p $RIG_LOGS; cp {ROOT}/*.log $RIG_LOGS', shell=True)
    rig.clean()

play([strangers, other_tenants, roles, maintainers, backup_services, browsers, imports, revocation, tokens, hostile_input, captured_host], keep_logs_and_clean, settle)
