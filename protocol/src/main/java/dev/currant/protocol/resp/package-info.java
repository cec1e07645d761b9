/** The RESP codec of the Java client and of a node that forwards requests. */
package dev.currant.protocol.resp;
