/** Executes reads and writes that cannot be answered at once, locally or by forwarding. */
package dev.currant.server.request;
