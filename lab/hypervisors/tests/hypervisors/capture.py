"""Prints a line for each packet of this network namespace that has the text given as the argument, and one for each MiB."""

import socket
import sys

EVERY_PROTOCOL = 3
SO_RCVBUFFORCE = 33


def main(text: bytes) -> None:
    packets = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL))
    packets.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    print("listening", flush=True)
    unreported = 0
    while packet := packets.recv(1 << 17):
        mebibytes, unreported = divmod(unreported + len(packet), 1 << 20)
        print("found\n" * (text in packet) + "MiB\n" * mebibytes, end="", flush=True)


main(sys.argv[1].encode())
