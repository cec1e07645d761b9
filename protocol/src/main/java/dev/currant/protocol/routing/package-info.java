/**
 * How the Java client and a forwarding node choose the copies that get a request, detect a failed
 * one, and keep a key's writes in order. Nothing here does I/O or reads a clock. Times are the
 * sender's monotonic nanoseconds, and must be positive. Not public API. See
 * journal/shared-routing.md.
 */
package dev.currant.protocol.routing;
