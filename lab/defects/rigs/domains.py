"""Runs the libvirt service and its hook against the real virsh (package libvirt-clients), with libvirt's test driver in place of QEMU.

That driver reads its domains from a file, numbers them from 1 in order, and forgets every change. So a wrapper logs which domain virsh finds for each destroy and undefine.
"""
import shutil, uuid
from rigs.tlsrig import *

assert shutil.which('virsh'), 'install libvirt-clients'
WRAPPER = """#!/bin/sh
for word; do
    case $word in destroy | undefine) verb=$word ;; esac
    case $before in --connect) uri=$word ;; --domain) domain=$word ;; esac
    before=$word
done
[ -z "$verb" ] || echo "$verb" $(virsh --connect "$uri" dominfo --domain "$domain" | sed -n 's/^Name: *//p') >>LOG
exec virsh "$@"
"""

def domain(name, disk=None, password='none'):
    source = f"<disk type='vhostuser'><driver name='qemu' type='raw'/><source type='unix' path='{ROOT}/HOST/vhost/{disk}.sock'/><target dev='vda' bus='virtio'/></disk>"
    return (f"<domain type='test'><name>{name}</name><uuid>{uuid.uuid4()}</uuid><memory unit='KiB'>8192</memory><os><type>hvm</type></os>"
            f"<devices>{source if disk else ''}<graphics type='vnc' passwd='{password}'/></devices></domain>")

def flags(host):
    if host not in certificates: certificates[host] = issue('libvirt', host)
    return ['--name', host, '--tls', certificates[host], '--vhost-dir', f'{ROOT}/{host}/vhost', '--run-dir', f'{ROOT}/{host}-run']
certificates = {}

def hook(host, name, xml):
    return sp.run([BIN, 'libvirt-hook', *flags(host), '--', name, 'prepare', 'begin', '-'], input=xml.replace('HOST', host), env=rig.ENV, capture_output=True, text=True)

def service(host, domains):
    open(f'{ROOT}/{host}.xml', 'w').write(f'<node>{"".join(domains)}</node>'.replace('HOST', host))
    wrapper = f'{ROOT}/{host}-virsh'
    open(wrapper, 'w').write(WRAPPER.replace('LOG', f'{ROOT}/{host}-done.log'))
    os.chmod(wrapper, 0o755); open(f'{ROOT}/{host}-done.log', 'a')
    return spawn([BIN, 'libvirt', *flags(host), '--virsh', wrapper, '--connect', f'test://{ROOT}/{host}.xml'], f'{host}-libvirt')
