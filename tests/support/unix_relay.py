"""Connects standard input and output to the Unix socket in argv[1], until either side closes."""

import os
import socket
import sys
import threading


def copy_and_exit(source: int, destination: int) -> None:
    try:
        with open(destination, "wb", closefd=False) as output:
            while data := os.read(source, 65536):
                output.write(data)
                output.flush()
    finally:
        os._exit(0)


if __name__ == "__main__":
    server = socket.socket(socket.AF_UNIX)
    server.connect(sys.argv[1])
    threading.Thread(target=copy_and_exit, args=(server.fileno(), sys.stdout.fileno())).start()
    copy_and_exit(sys.stdin.fileno(), server.fileno())
