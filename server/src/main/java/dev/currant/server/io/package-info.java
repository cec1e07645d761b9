/** Client sockets: I/O threads, reply order, flow control and memory bounds. */
package dev.currant.server.io;
