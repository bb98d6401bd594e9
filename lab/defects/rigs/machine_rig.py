"""A machine with several addresses, in a network namespace of its own."""

from rigs.hosts_rig import *


def machine(*addresses):
    "Makes a network namespace, whose second card has the addresses 10.N.0.2, and whose first has `addresses`. Returns the prefix that enters it."
    holder = spawn('unshare -n sleep 1000', 'holder'); inside = f'nsenter -t {holder.pid} -n'
    await_('a namespace', lambda: os.readlink(f'/proc/{holder.pid}/ns/net') != os.readlink('/proc/self/ns/net'))
    sh(f'set -e; {inside} ip link set lo up; {inside} ip link add public type bridge; {inside} ip link set public up; ip link add spare type bridge; '
       f'ip link add outer type veth peer name inner netns {holder.pid}; ip link set outer up; {inside} ip link set inner up')
    for net in (8, 9): sh(f'ip addr add 10.{net}.0.1/24 dev outer && {inside} ip addr add 10.{net}.0.2/24 dev inner')
    for address in addresses: sh(f'{inside} ip addr add {address}/32 dev public')
    return inside
