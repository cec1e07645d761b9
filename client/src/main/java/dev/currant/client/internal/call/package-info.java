/** Turns the calls of a session into requests. */
package dev.currant.client.internal.call;
