"""Runs a client through a proxy that disconnects at each CSET, and prints their count.

Usage: python3 count-sent-writes.py PORT COMMAND...
COMMAND gets the proxy's port and PORT as further arguments.
"""
import re
import select
import socket
import socketserver
import subprocess
import sys
import threading

PROXY_HOST = "127.0.0.2"

node_port, *command = sys.argv[1:]
writes = []


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self):
        port = int(node_port) if self.server is seed_proxy else self.server.server_address[1]
        with socket.create_connection(("127.0.0.1", port)) as node:
            targets = {self.request: node, node: self.request}
            while True:
                source = select.select(list(targets), [], [])[0][0]
                data = source.recv(65536)
                if b"CSET" in data:
                    writes.append(data)
                    return
                if not data:
                    return
                # Slot discovery must name the proxy.
                targets[source].sendall(data.replace(b"127.0.0.1", PROXY_HOST.encode()))


class Proxy(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True

    def handle_error(self, request, client_address):
        """Jedis closes its connections with a reset."""


with socket.create_connection(("127.0.0.1", int(node_port))) as seed:
    seed.sendall(b"CLUSTER NODES\r\nQUIT\r\n")
    region_ports = re.findall(r":(\d+)@", seed.makefile().read())
seed_proxy = Proxy(("127.0.0.1", 0), ProxyHandler)
for proxy in (seed_proxy, *(Proxy((PROXY_HOST, int(port)), ProxyHandler) for port in region_ports)):
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
subprocess.run(
    [*command, str(seed_proxy.server_address[1]), node_port], capture_output=True, check=False
)
print(len(writes))
