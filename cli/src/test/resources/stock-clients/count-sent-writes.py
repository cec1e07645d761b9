"""Runs an example through a proxy that disconnects at each CSET, and prints their count.

Usage: python3 count-sent-writes.py EXAMPLE PORT
"""
import select
import socket
import socketserver
import subprocess
import sys
import threading

example, node_port = sys.argv[1:3]
writes = []


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(("127.0.0.1", int(node_port))) as node:
            targets = {self.request: node, node: self.request}
            while True:
                source = select.select(list(targets), [], [])[0][0]
                data = source.recv(65536)
                if b"CSET" in data:
                    writes.append(data)
                    return
                if not data:
                    return
                targets[source].sendall(data)


with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
    threading.Thread(target=proxy.serve_forever).start()
    command = [sys.executable, example, str(proxy.server_address[1]), node_port]
    subprocess.run(command, capture_output=True, check=False)
    proxy.shutdown()
print(len(writes))
