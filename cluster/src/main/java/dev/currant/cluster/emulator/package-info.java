/**
 * The link emulator: relays TCP streams and UDP datagrams between loopback ports with the delay,
 * loss and capacity of a wide-area link. journal/link-emulator.md compares it with the kernel's
 * TCP.
 */
package dev.currant.cluster.emulator;
