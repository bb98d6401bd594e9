"""A cluster under TLS on loopback, with an authority of its own. It builds on rig.py."""
import http.client, json, os, socket, ssl, subprocess as sp, sys, threading, time, traceback
import nbd; from rigs import rig
from rigs.rig import BIN, IP, ROOT, agents, log, spawn, tw, until

CA = f'{ROOT}/ca'
del rig.ENV['TIDEWATER_INSECURE']
controllers = {}

def leave(status, last_line):
    """Exits without waiting for threads, which may be in the middle of a request."""
    threading.excepthook = lambda _: None
    print(last_line, flush=True); rig.clean(); os._exit(status)

def failed_setup(*details): traceback.print_exception(*details); leave(2, 'SET-UP FAILED')
sys.excepthook = failed_setup

def verdict(defects, fine):
    if isinstance(defects, str): defects = [defects]
    leave(1, 'DEFECT: ' + '; '.join(defects)) if defects else leave(0, 'OK: ' + fine)

def issue(role, name, *addresses, check=True):
    """Issues a certificate, and returns its directory, or None if that is refused and `check` is off."""
    if not os.path.exists(CA): sp.run([BIN, 'tls', 'init', CA], check=True, capture_output=True)
    out = f'{ROOT}/tls-{role}-{name.encode().hex()[:40]}'
    extra = [word for address in addresses for word in ('--address', address)]
    done = sp.run([BIN, 'tls', 'issue', CA, '--role', role, '--name', name, '--out', out, *extra], check=check, capture_output=True)
    return None if done.returncode else out

def postdate(tls, role, name):
    """Replaces the certificate in `tls` by one whose issuer's clock is half an hour ahead."""
    issued_at = time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() + 1800))
    sp.run(f'openssl req -x509 -newkey rsa:2048 -nodes -CA {CA}/ca-cert.pem -CAkey {CA}/ca-key.pem -subj /OU={role}/CN={name}/description={issued_at} '
           f'-addext basicConstraints=CA:FALSE -keyout {tls}/client-key.pem -out {tls}/client-cert.pem', shell=True, check=True, capture_output=True)

def controller(name='one', store=None, *extra):
    old = controllers.get(name)
    port, tls = (old['port'], old['tls']) if old else (7400 + len(controllers), issue('controller', name, IP))
    p = spawn([BIN, 'controller', '--listen', f'{IP}:{port}', '--store', store or f'{ROOT}/ctl', '--tls', tls, *extra], name)
    controllers[name] = dict(p=p, port=port, tls=tls)
    rig.ENV['TIDEWATER_CONTROLLER'] = ','.join(f'{IP}:{c["port"]}' for c in controllers.values())

hosts_tls = {}
def agent(name, *extra):
    if name not in hosts_tls: hosts_tls[name] = issue('host', name, IP)
    rig.agent(name, '--tls', hosts_tls[name], *extra)

def up(): return {h['name'] for h in items(tw('host list')) if h['up']}
def items(answer): return answer['items'] if isinstance(answer, dict) else answer

def etcd():
    """Starts one member of etcd, and returns the controllers' --store."""
    tls = issue('controller', 'etcd', IP)
    spawn(['etcd', '--data-dir', f'{ROOT}/etcd', '--listen-client-urls', f'https://{IP}:7379', '--advertise-client-urls', f'https://{IP}:7379',
           '--listen-peer-urls', f'http://{IP}:7380', '--initial-advertise-peer-urls', f'http://{IP}:7380', '--initial-cluster', f'default=http://{IP}:7380',
           '--cert-file', f'{tls}/client-cert.pem', '--key-file', f'{tls}/client-key.pem', '--client-cert-auth',
           '--client-cert-allowed-hostname', 'controllers.tidewater.internal', '--trusted-ca-file', f'{tls}/ca-cert.pem'], 'etcd')
    return f'etcd://{IP}:7379'

def start(*extra, names=('ash', 'birch'), count=1, controller_extra=()):
    rig.ENV['TIDEWATER_TLS'] = issue('operator', 'olga')
    store = etcd() if count > 1 else None
    for name in ('one', 'two', 'three')[:count]: controller(name, store, *controller_extra)
    for name in names: agent(name, *extra)
    assert until(lambda: up() >= set(names), 40, 0.2), log('one')

def context(tls):
    c = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); c.check_hostname = False
    c.load_verify_locations(f'{tls}/ca-cert.pem'); c.load_cert_chain(f'{tls}/client-cert.pem', f'{tls}/client-key.pem')
    return c

def api(tls, method, path, body=None, port=7400, headers={}, timeout=30):
    """One request to a controller, with the certificate in `tls`. Returns the status and the body."""
    c = http.client.HTTPSConnection(IP, port, context=context(tls), timeout=timeout)
    try:
        c.request(method, path, None if body is None else json.dumps(body), {'content-type': 'application/json', **headers})
        r = c.getresponse(); data = r.read()
    except (OSError, http.client.HTTPException) as error: return 0, str(error)
    finally: c.close()
    try: return r.status, json.loads(data)
    except ValueError: return r.status, data.decode(errors='replace')

def guest(host, export, tls):
    h = nbd.NBD(); h.set_tls(nbd.TLS_REQUIRE); h.set_tls_certificates(tls); h.set_export_name(export)
    h.connect_tcp(IP, str(7600 + agents[host]['n'])); return h

def panic_in(name):
    lines = log(name).splitlines()
    return next((' '.join(lines[i:i + 2]) for i, line in enumerate(lines) if 'panicked' in line), '')
