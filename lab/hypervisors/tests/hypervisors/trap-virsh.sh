#!/bin/sh
# Stands in for virsh. After the command that /run/trap names, it never returns to its caller.
# A host that has just booted begins no copy until the test has set its next trap.
case " $* " in *" blockcopy "*) until [ -e /run/may-copy ]; do sleep 0.1; done ;; esac
/usr/bin/virsh "$@" || exit
case " $* " in
*" $(cat /run/trap 2>/dev/null || echo nothing) "*)
  echo $$ >/run/trapped-process
  mv /run/trap /run/trapped
  exec sleep infinity
  ;;
esac
