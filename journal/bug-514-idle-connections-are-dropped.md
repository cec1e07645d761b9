# Bug 514: a load balancer drops idle connections

The client port enabled TCP keepalive, but left Linux's idle time of two hours. Accepted connections and forwarding links now probe every 30 s.
A probe and its acknowledgement pass a load balancer in both directions, so no client needs a setting. Without epoll, the system's times still apply.

`network/idle_connection_has_no_keepalive.py` reads the kernel's timer instead of waiting for a timeout. On release e6180f52 it reads 7,199 s.
