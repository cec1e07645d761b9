/** The node process: configuration, sockets and commands. */
package dev.currant.server;
