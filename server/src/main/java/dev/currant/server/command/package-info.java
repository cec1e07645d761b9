/** The commands of the wire protocol. */
package dev.currant.server.command;
