#!/bin/sh
# Stands in for virsh 9.0 under LC_ALL=C. Like that, it garbles the names in its table, and tries `--domain` as an id first.
uuid=00000000-0000-0000-0000-00000000000
shift 3
case "$*" in
"list --all --uuid --id --name") printf '%s\n' "${uuid}1 1 payroll" "${uuid}2 2 1" "${uuid}3 3 büro" "${uuid}4 4 broken" ;;
"list" | "list --all") printf '%s\n' " 1 payroll running" " 2 1 running" ' 3 b\xff\xffro paused' " 4 broken running" ;;
list*) ;;
dumpxml*)
  case $3 in
  1 | "${uuid}1" | payroll) number=1 name=payroll ;;
  2 | "${uuid}2") number=2 name=1 ;;
  3 | "${uuid}3" | büro) number=3 name=büro ;;
  *) echo "error: failed to get domain '$3'" >&2 && exit 1 ;;
  esac
  echo "<domain><name>$name</name><uuid>$uuid$number</uuid><devices>
    <disk type='vhostuser'><source path='/vhost/disk$number.sock'/></disk></devices></domain>"
  ;;
*) exit 1 ;;
esac
