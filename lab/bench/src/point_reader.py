"""Holds one frozen point of a standby open. It exits only if the standby gives that point up."""

import sys
import time

import nbd

standby = nbd.NBD()
standby.set_uri_allow_local_file(True)
standby.connect_uri(sys.argv[1])
while True:
    standby.pread(4096, 0)
    time.sleep(1)
