/** The format of peer datagrams and of the records in a stream. */
package dev.currant.core.wire;
