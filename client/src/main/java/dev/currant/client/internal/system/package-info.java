/**
 * The platform of a real process. No other internal package uses a real clock, thread or socket.
 */
package dev.currant.client.internal.system;
