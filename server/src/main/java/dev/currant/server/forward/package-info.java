/** Sends requests that this node cannot serve to a replica that can. */
package dev.currant.server.forward;
