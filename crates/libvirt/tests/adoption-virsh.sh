#!/bin/sh
# Stands in for virsh in src/adoption/tests.rs. Its URI is a directory with the XML of one running domain.
cd "$3" || exit
shift 3
echo "$*" >>commands
case "$*" in
list*--uuid*) echo '00000000-0000-0000-0000-000000000001 1 web' ;;
list*) echo ' 1 web running' ;;
dumpxml*--inactive*) cat stored ;;
dumpxml*) cat running ;;
blockjob*--raw) [ ! -s listing ] || { sed -i 1d listing; printf ' cur=0\n end=1\n'; } ;;
blockcopy*) cat >destination ;;
define*) cat >stored ;;
esac
